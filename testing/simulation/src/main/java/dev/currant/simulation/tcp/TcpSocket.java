package dev.currant.simulation.tcp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.network.Link;
import dev.currant.simulation.runtime.SimulationContext;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection, with the calls of a non-blocking socket. Segments arrive in order. One
 * that meets a cut, or the loss of a fault, holds up those behind it until it is retransmitted.
 */
public final class TcpSocket {
  /** The minimum of Linux. It does not back off here. */
  public static final long RETRANSMISSION_NANOS = 200 * MILLISECOND;

  private enum SegmentKind {
    SYN,
    SYN_ACK,
    DATA,
    FIN,
    RESET
  }

  private record Segment(SegmentKind kind, ByteBuffer bytes, long arrivalNanos) {}

  private final TcpNetwork network;
  private final SimulationContext context;
  private final TcpHost host;
  private final TcpSocket peer;
  private final boolean accepted;
  private final long roundTripNanos;
  private final ArrayDeque<Segment> outgoingSegments = new ArrayDeque<>();
  private final ArrayDeque<ByteBuffer> unreadData = new ArrayDeque<>();
  private final ArrayDeque<Long> acknowledgementTimes = new ArrayDeque<>();
  private Runnable listener = () -> {};
  private int usedWindowBytes;
  private long readByteCount;
  private boolean connected;
  private long handshakeEndNanos;
  private boolean finReceived;
  private boolean finSent;
  private boolean reset;
  private boolean closed;
  private long lastDataNanos;
  private long lastAcknowledgementNanos;
  private long readByteCountAtFin = Long.MAX_VALUE;

  private TcpSocket(
      TcpNetwork network, TcpHost host, TcpHost peerHost, @Nullable TcpSocket initiator) {
    this.network = network;
    this.context = network.context;
    this.host = host;
    this.accepted = initiator != null;
    this.peer = initiator != null ? initiator : new TcpSocket(network, peerHost, host, this);
    this.roundTripNanos =
        network.links.drawDelayNanos(host.linkIndex, peerHost.linkIndex)
            + network.links.drawDelayNanos(peerHost.linkIndex, host.linkIndex);
  }

  static TcpSocket openConnection(TcpNetwork network, TcpHost source, TcpHost target) {
    TcpSocket socket = new TcpSocket(network, source, target, null);
    source.openSockets.add(socket);
    socket.sendControlSegment(SegmentKind.SYN);
    return socket;
  }

  /**
   * {@code newListener} runs, on no simulated thread, when the socket may have become connected,
   * readable or writable, or has failed.
   */
  public void setListener(Runnable newListener) {
    listener = newListener;
  }

  /** Returns when the handshake of a client's socket completed, or 0. */
  public long getHandshakeEndNanos() {
    return handshakeEndNanos;
  }

  /** Returns whether the handshake has completed. A later failure does not change that. */
  public boolean isConnected() {
    return connected;
  }

  /** Returns whether the other host opened the connection. */
  public boolean isAccepted() {
    return accepted;
  }

  /** Returns whether {@link #read} would return anything but 0. */
  public boolean isReadable() {
    return !unreadData.isEmpty() || hasInputEnded();
  }

  /** Returns whether {@link #write} would return anything but 0. */
  public boolean isWritable() {
    return reset || (connected && usedWindowBytes < network.windowBytes);
  }

  /** Returns whether a FIN or a reset has arrived, perhaps behind unread data. */
  public boolean hasInputEnded() {
    return finReceived || reset;
  }

  public int countUnreadBytes() {
    return unreadData.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  public boolean isReset() {
    return reset;
  }

  /** Returns the byte count: 0 if none has arrived, and -1 at the end of the input. */
  public int read(ByteBuffer target) throws IOException {
    if (unreadData.isEmpty()) {
      requireUsable();
      return finReceived ? -1 : 0;
    }
    int byteCount = 0;
    while (target.hasRemaining() && !unreadData.isEmpty()) {
      ByteBuffer data = unreadData.getFirst();
      int length = Math.min(data.remaining(), target.remaining());
      target.put(data.slice(data.position(), length));
      byteCount += length;
      if (!data.position(data.position() + length).hasRemaining()) {
        unreadData.removeFirst();
      }
    }
    if (!peer.isWritable()) {
      context.events().scheduleAfter(drawDelayNanos(), peer::notifyListener);
    }
    peer.usedWindowBytes -= byteCount;
    readByteCount += byteCount;
    return byteCount;
  }

  /** Returns how many bytes the window had room for. */
  public int write(ByteBuffer source) throws IOException {
    requireUsable();
    int byteCount =
        connected ? Math.min(source.remaining(), network.windowBytes - usedWindowBytes) : 0;
    usedWindowBytes += byteCount;
    for (int offset = 0; offset < byteCount; offset += network.maxSegmentBytes) {
      byte[] bytes = new byte[Math.min(network.maxSegmentBytes, byteCount - offset)];
      source.get(bytes);
      context.trace().recordValue(Arrays.hashCode(bytes));
      sendSegment(SegmentKind.DATA, ByteBuffer.wrap(bytes));
    }
    return byteCount;
  }

  public void shutdownOutput() {
    if (!finSent && !reset) {
      finSent = true;
      sendControlSegment(SegmentKind.FIN);
    }
  }

  /** Sends a FIN, or a reset if data is unread. */
  public void close() {
    if (closed) {
      return;
    }
    if (unreadData.isEmpty() && connected) {
      shutdownOutput();
    } else {
      sendControlSegment(SegmentKind.RESET);
    }
    closed = true;
    host.openSockets.remove(this);
  }

  /** Fails this end now, as a middlebox does. The peer still gets the data that is on its way. */
  public void injectReset() {
    reset = true;
    sendControlSegment(SegmentKind.RESET);
    notifyListener();
  }

  public InetSocketAddress getRemoteAddress() {
    return peer.host.getAddress();
  }

  public int getWindowBytes() {
    return network.windowBytes;
  }

  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  public long getNanosSinceData() {
    return context.getNowNanos() - lastDataNanos;
  }

  public long getNanosSinceAcknowledgement() {
    receiveAcknowledgements();
    return context.getNowNanos() - lastAcknowledgementNanos;
  }

  /**
   * Returns how many bytes the peer's process had read when this socket's FIN arrived, or {@link
   * Long#MAX_VALUE} if none has. Only checks may use it.
   */
  public long getPeerReadByteCountAtFin() {
    return peer.readByteCountAtFin;
  }

  void discardState() {
    closed = true;
    outgoingSegments.clear();
    host.openSockets.remove(this);
  }

  private void requireUsable() throws IOException {
    if (closed) {
      throw new SocketException("Socket closed");
    } else if (reset) {
      throw connected
          ? new SocketException("Connection reset")
          : new ConnectException("Connection refused");
    }
  }

  private void sendControlSegment(SegmentKind kind) {
    sendSegment(kind, ByteBuffer.allocate(0));
  }

  private void sendSegment(SegmentKind kind, ByteBuffer bytes) {
    long arrivalNanos = context.getNowNanos() + drawDelayNanos();
    TcpHost receiver = peer.host;
    if (receiver.inboundNanosPerByte > 0) {
      // The queue is ordered by the time of sending, so that a distant sender leaves no gap in it.
      receiver.inboundIdleNanos =
          Math.max(receiver.inboundIdleNanos, context.getNowNanos())
              + bytes.remaining() * receiver.inboundNanosPerByte;
      arrivalNanos += receiver.inboundIdleNanos - context.getNowNanos();
    }
    Segment segment = new Segment(kind, bytes, arrivalNanos);
    outgoingSegments.add(segment);
    if (outgoingSegments.size() == 1) {
      context.events().scheduleAt(segment.arrivalNanos, this::deliverSegments);
    }
  }

  private void deliverSegments() {
    while (!outgoingSegments.isEmpty()) {
      long arrivalNanos = outgoingSegments.getFirst().arrivalNanos;
      if (arrivalNanos > context.getNowNanos()) {
        context.events().scheduleAt(arrivalNanos, this::deliverSegments);
        return;
      }
      if (drawLoss()) {
        context.events().scheduleAfter(RETRANSMISSION_NANOS, this::deliverSegments);
        return;
      }
      // The segment stays queued meanwhile, so that one sent by a listener starts no second timer.
      peer.receiveSegment(outgoingSegments.getFirst());
      outgoingSegments.poll();
    }
  }

  private boolean drawLoss() {
    Link link = network.links.getLink(host.linkIndex, peer.host.linkIndex);
    return peer.host.poweredOff
        || link.cutCount > 0
        || context.drawBoolean(link.extraLossPermille / 1000.0);
  }

  private void receiveSegment(Segment segment) {
    if (segment.kind == SegmentKind.FIN) {
      readByteCountAtFin = readByteCount;
    }
    if (closed || reset) {
      if (segment.kind == SegmentKind.DATA) {
        sendControlSegment(SegmentKind.RESET);
      }
      return;
    }
    receiveAcknowledgements();
    lastAcknowledgementNanos = context.getNowNanos();
    switch (segment.kind) {
      case SYN -> acceptConnection();
      case SYN_ACK -> {
        connected = true;
        handshakeEndNanos = context.getNowNanos();
      }
      case DATA -> {
        lastDataNanos = context.getNowNanos();
        unreadData.add(segment.bytes);
        peer.acknowledgementTimes.add(lastDataNanos + roundTripNanos / 2);
      }
      case FIN -> finReceived = true;
      case RESET -> reset = true;
    }
    notifyListener();
  }

  private void acceptConnection() {
    Consumer<TcpSocket> acceptor = host.acceptor;
    if (acceptor == null) {
      close();
      return;
    }
    connected = true;
    lastDataNanos = context.getNowNanos();
    host.openSockets.add(this);
    sendControlSegment(SegmentKind.SYN_ACK);
    acceptor.accept(this);
  }

  /** An acknowledgement takes no event, since it changes only this time. */
  private void receiveAcknowledgements() {
    while (!acknowledgementTimes.isEmpty()
        && acknowledgementTimes.getFirst() <= context.getNowNanos()) {
      lastAcknowledgementNanos =
          Math.max(lastAcknowledgementNanos, acknowledgementTimes.removeFirst());
    }
  }

  private void notifyListener() {
    if (!closed) {
      listener.run();
    }
  }

  private long drawDelayNanos() {
    return network.links.drawDelayNanos(host.linkIndex, peer.host.linkIndex);
  }
}
