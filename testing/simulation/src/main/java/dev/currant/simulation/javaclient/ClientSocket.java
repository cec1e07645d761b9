package dev.currant.simulation.javaclient;

import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.tcp.TcpSocket;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** A socket of the Java client, whose path can stall in either direction or be reset. */
final class ClientSocket implements dev.currant.client.internal.platform.TcpSocket {
  private final SimulationContext context;
  private final ProcessScheduler scheduler;
  private final TcpSocket socket;
  private final Handler handler;
  private final Runnable wakeUp;

  /** What the client has written during a stall. It arrives even after a reset or a close. */
  private final ArrayDeque<ByteBuffer> stalledOutput = new ArrayDeque<>();

  private long outputStallEndNanos;
  private long inputStallEndNanos;
  private boolean awaitsOutput = true;
  private boolean reset;
  private boolean open = true;
  private long readByteCount;

  ClientSocket(
      SimulationContext context,
      ProcessScheduler scheduler,
      TcpSocket socket,
      Handler handler,
      Runnable wakeUp) {
    this.context = context;
    this.scheduler = scheduler;
    this.socket = socket;
    this.handler = handler;
    this.wakeUp = wakeUp;
    socket.setListener(this::observeChange);
  }

  @Override
  public boolean finishConnect() throws IOException {
    if (reset || socket.isReset()) {
      throw new SocketException("Connection refused or reset");
    }
    return socket.isConnected();
  }

  @Override
  public void updateInterest(boolean hasOutput) {
    awaitsOutput = hasOutput;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    beginCall();
    int byteCount = context.getNowNanos() < inputStallEndNanos ? 0 : socket.read(target);
    readByteCount += Math.max(0, byteCount);
    return byteCount;
  }

  /** Returns the number of bytes read since the previous call. */
  long takeReadByteCount() {
    long byteCount = readByteCount;
    readByteCount = 0;
    return byteCount;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    beginCall();
    if (stalledOutput.isEmpty() && context.getNowNanos() >= outputStallEndNanos) {
      return socket.write(source);
    }
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    stalledOutput.add(ByteBuffer.wrap(bytes));
    return bytes.length;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    observeChange();
  }

  void stallOutputUntil(long endNanos) {
    outputStallEndNanos = Math.max(outputStallEndNanos, endNanos);
    context.events().scheduleAt(endNanos, this::observeChange);
  }

  void stallInputUntil(long endNanos) {
    inputStallEndNanos = Math.max(inputStallEndNanos, endNanos);
    context.events().scheduleAt(endNanos, this::observeChange);
  }

  /** Fails only the client's end, as a middlebox can. */
  void injectReset() {
    reset = true;
    wakeUp.run();
  }

  boolean isReady() {
    return open && (isReadable() || isWritable());
  }

  void reportReadiness() {
    if (isReady()) {
      handler.handleReadiness(isReadable(), isWritable());
    }
  }

  private boolean isReadable() {
    return reset || (socket.isReadable() && context.getNowNanos() >= inputStallEndNanos);
  }

  private boolean isWritable() {
    return awaitsOutput && socket.isWritable();
  }

  private void beginCall() throws IOException {
    scheduler.passPreemptionPoint();
    if (reset || !open) {
      throw new SocketException("Connection reset or closed");
    }
  }

  private void observeChange() {
    if (context.getNowNanos() >= outputStallEndNanos) {
      sendStalledOutput();
    }
    if (!open && stalledOutput.isEmpty()) {
      socket.close();
    } else if (isReady()) {
      wakeUp.run();
    }
  }

  private void sendStalledOutput() {
    try {
      while (!stalledOutput.isEmpty()) {
        socket.write(stalledOutput.getFirst());
        if (stalledOutput.getFirst().hasRemaining()) {
          return;
        }
        stalledOutput.removeFirst();
      }
    } catch (IOException _) {
      stalledOutput.clear();
    }
  }
}
