package dev.currant.bench.distributed;

import dev.currant.bench.runtime.Timeline;
import dev.currant.cluster.json.Json;
import dev.currant.server.config.Address;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;

/**
 * A TCP connection between the hub and a load process, and the encoding of all that it carries. One
 * thread may read while another writes.
 */
final class Channel implements AutoCloseable {
  /** Every process must have started within this time of the others. */
  static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  /** Both sides send at least every 50 ms, so this much silence means that one has failed. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(60);

  static final int MAX_MESSAGE_BYTES = 256 << 20;

  private static final long PROTOCOL_ID = 0x63757272_68756202L;
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final double CONNECT_RETRY_SECONDS = 0.5;

  /** A load process's first message. It opens one connection for its clock and one for its data. */
  record Hello(int processIndex, boolean isForClock, int fingerprint) {}

  /** The hub's first message on a data connection, once all processes have joined. */
  record Welcome(long seed, int runId) {}

  /**
   * Completed writes, with times on the reference clock.
   *
   * @param originNanos from a process: {@link #NOT_READY} until it has loaded its keys. From the
   *     hub: {@link #NOT_READY} until all have, and then the end of the warm-up.
   * @param horizonNanos no write of a later batch was sent before this time; {@link #END} in the
   *     last batch
   */
  @SuppressWarnings("ArrayRecordComponent") // The hub forwards the bytes without decoding them.
  record WriteBatch(long originNanos, long horizonNanos, byte[] encodedWrites) {
    static final long NOT_READY = Long.MIN_VALUE;
    static final long END = Long.MAX_VALUE;
  }

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  Channel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    setReadTimeout(SILENCE_TIMEOUT);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** Connects to a hub that may not have started yet. */
  static Channel connectToHub(Address hub, Hello hello) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(new InetSocketAddress(hub.host(), hub.port()), CONNECT_TIMEOUT_MILLIS);
        Channel channel = new Channel(socket);
        channel.sendHello(hello);
        return channel;
      } catch (IOException exception) {
        socket.close();
        if (exception instanceof UnknownHostException || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("cannot connect to --hub " + hub + ": " + exception, exception);
        }
        Timeline.sleepSeconds(CONNECT_RETRY_SECONDS);
      }
    }
  }

  void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
  }

  Hello receiveHello() throws IOException {
    if (input.readLong() != PROTOCOL_ID) {
      throw new IOException("the peer is not a load process of this version");
    }
    return new Hello(input.readInt(), input.readBoolean(), input.readInt());
  }

  void sendWelcome(Welcome welcome) throws IOException {
    sendLong(welcome.seed());
    sendLong(welcome.runId());
  }

  Welcome receiveWelcome() throws IOException {
    return new Welcome(receiveLong(), (int) receiveLong());
  }

  void sendLong(long value) throws IOException {
    output.writeLong(value);
    output.flush();
  }

  long receiveLong() throws IOException {
    return input.readLong();
  }

  void sendBatch(WriteBatch batch) throws IOException {
    output.writeLong(batch.originNanos());
    output.writeLong(batch.horizonNanos());
    sendBytes(batch.encodedWrites());
  }

  WriteBatch receiveBatch() throws IOException {
    return new WriteBatch(receiveLong(), receiveLong(), receiveBytes());
  }

  void sendResult(ProcessResult result) throws IOException {
    sendBytes(Json.MAPPER.writeValueAsBytes(result));
  }

  ProcessResult receiveResult() throws IOException {
    return Json.MAPPER.readValue(receiveBytes(), ProcessResult.class);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void sendHello(Hello hello) throws IOException {
    output.writeLong(PROTOCOL_ID);
    output.writeInt(hello.processIndex());
    output.writeBoolean(hello.isForClock());
    output.writeInt(hello.fingerprint());
    output.flush();
  }

  private void sendBytes(byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  private byte[] receiveBytes() throws IOException {
    int byteCount = input.readInt();
    if (byteCount < 0 || byteCount > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "a message has %d bytes; the limit is %d".formatted(byteCount, MAX_MESSAGE_BYTES));
    }
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return bytes;
  }
}
