package dev.currant.storage.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Generation;
import dev.currant.storage.io.CorruptDataException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksummed frames on a socket. A frame is the fingerprint, the sender's shard identity and
 * feature level, the type, the payload's size and its CRC-32C, and the payload. One thread
 * receives; any thread may send or close.
 */
final class FrameConnection implements AutoCloseable {
  /** {@code payload} is valid until the next frame is received. */
  record Frame(FrameType type, ByteBuffer payload) {
    ByteBuffer requireType(FrameType expectedType) throws ProtocolException {
      if (type != expectedType) {
        throw new ProtocolException("expected frame " + expectedType + " but received " + type);
      }
      return payload;
    }
  }

  static final int MAX_PAYLOAD_BYTES = 2 << 20;

  /** A donor sends a heartbeat several times within this, so only a frozen one exceeds it. */
  private static final int SILENCE_TIMEOUT_MILLIS = 1200;

  private static final Logger LOG = LoggerFactory.getLogger(FrameConnection.class);
  private static final long PROTOCOL_VERSION = 4;
  private static final int HEADER_BYTES = 28;
  private static final List<FrameType> TYPES = List.of(FrameType.values());

  private final Socket socket;
  private final long fingerprint;
  private final LongSupplier shardIdentity;
  private final FeatureLevel featureLevel;
  private ByteBuffer receiveBuffer = ByteBuffer.allocate(HEADER_BYTES);
  private volatile long lastProgressNanos = System.nanoTime();
  private volatile boolean frameReceived;

  FrameConnection(
      Socket socket, long fingerprint, LongSupplier shardIdentity, FeatureLevel featureLevel) {
    this.featureLevel = featureLevel;
    this.shardIdentity = shardIdentity;
    this.socket = socket;
    this.fingerprint = fingerprint + PROTOCOL_VERSION;
  }

  /** Returns a frame buffer, positioned where the payload starts. */
  static ByteBuffer allocateFrame(int payloadBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + payloadBytes).position(HEADER_BYTES);
  }

  /** As {@link #allocateFrame}, but returns {@code frame} if it is large enough. */
  static ByteBuffer reuseFrame(ByteBuffer frame, int payloadBytes) {
    return frame.capacity() < HEADER_BYTES + payloadBytes
        ? allocateFrame(payloadBytes)
        : frame.clear().position(HEADER_BYTES);
  }

  void connectToPeer(PeerNetwork network, int replicaIndex) throws IOException {
    socket.connect(network.resolveAddress(replicaIndex), SILENCE_TIMEOUT_MILLIS);
    configureSocket(SILENCE_TIMEOUT_MILLIS);
  }

  void configureSocket(int readTimeoutMillis) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(readTimeoutMillis);
  }

  /** Returns when a frame other than a heartbeat was last sent or received. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  boolean hasReceivedFrame() {
    return frameReceived;
  }

  void sendNumbers(FrameType type, long... numbers) throws IOException {
    ByteBuffer frame = allocateFrame(numbers.length * Long.BYTES);
    for (long number : numbers) {
      frame.putLong(number);
    }
    sendFrame(type, frame);
  }

  void sendError(Exception cause) throws IOException {
    if (cause instanceof LossSequenceException mismatch) {
      sendNumbers(FrameType.LOSS_SEQUENCE, mismatch.donorSequence);
      return;
    }
    byte[] text = cause.toString().getBytes(UTF_8);
    sendFrame(FrameType.ERROR, allocateFrame(text.length).put(text));
  }

  /** Sends a buffer from {@link #allocateFrame} up to its position. */
  synchronized void sendFrame(FrameType type, ByteBuffer frame) throws IOException {
    int payloadBytes = frame.position() - HEADER_BYTES;
    frame.putLong(0, fingerprint).putLong(8, shardIdentity.getAsLong());
    frame.putShort(16, (short) featureLevel.getLevel());
    frame.putShort(18, (short) TYPES.indexOf(type)).putInt(20, payloadBytes);
    frame.putInt(24, computeChecksum(TYPES.indexOf(type), frame.slice(HEADER_BYTES, payloadBytes)));
    socket.getOutputStream().write(frame.array(), frame.arrayOffset(), frame.position());
    if (type != FrameType.HEARTBEAT) {
      lastProgressNanos = System.nanoTime();
    }
  }

  /** Skips heartbeats, and throws the peer's error. */
  Frame receiveFrame() throws IOException {
    Frame frame;
    do {
      frame = readFrame();
    } while (frame.type() == FrameType.HEARTBEAT);
    if (frame.type() == FrameType.LOSS_SEQUENCE) {
      throw new LossSequenceException((int) frame.payload().getLong());
    }
    if (frame.type() == FrameType.ERROR) {
      String reason = UTF_8.decode(frame.payload()).toString().replaceAll("\\p{Cntrl}", "?");
      throw new IOException("the peer reported: " + reason);
    }
    lastProgressNanos = System.nanoTime();
    frameReceived = true;
    return frame;
  }

  @Override
  public void close() {
    try {
      // A TLS socket would otherwise wait for a blocked writer, and read from a silent peer, before
      // it closes.
      if (!socket.isClosed()) {
        socket.setSoLinger(true, 0);
        socket.setSoTimeout(1);
      }
      socket.close();
    } catch (IOException error) {
      LOG.debug("Closing {} failed", socket, error);
    }
  }

  private Frame readFrame() throws IOException {
    ByteBuffer header = readBytes(HEADER_BYTES);
    if (header.getLong() != fingerprint) {
      throw new ProtocolException(
          "the fingerprint of "
              + socket.getRemoteSocketAddress()
              + " differs: it has another cluster, shard, slot map or protocol version");
    }
    long senderIdentity = header.getLong();
    long localIdentity = shardIdentity.getAsLong();
    if (senderIdentity != localIdentity
        && senderIdentity != Generation.NO_IDENTITY
        && localIdentity != Generation.NO_IDENTITY) {
      throw new IOException(
          "%s has the shard identity %016x, and this node has %016x"
              .formatted(socket.getRemoteSocketAddress(), senderIdentity, localIdentity));
    }
    int senderLevel = header.getShort();
    if (!featureLevel.acceptLevel(senderLevel)) {
      throw new IOException(
          "%s has feature level %d, and this node has %d"
              .formatted(socket.getRemoteSocketAddress(), senderLevel, featureLevel.getLevel()));
    }
    int typeIndex = header.getShort();
    int payloadBytes = header.getInt();
    int checksum = header.getInt();
    if (typeIndex < 0
        || typeIndex >= TYPES.size()
        || payloadBytes < 0
        || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("invalid frame type " + typeIndex + " or size " + payloadBytes);
    }
    ByteBuffer payload = readBytes(payloadBytes);
    if (checksum != computeChecksum(typeIndex, payload.duplicate())) {
      throw new CorruptDataException("a frame of type " + typeIndex + " fails its checksum");
    }
    return new Frame(TYPES.get(typeIndex), payload);
  }

  private ByteBuffer readBytes(int length) throws IOException {
    if (receiveBuffer.capacity() < length) {
      receiveBuffer = ByteBuffer.allocate(Math.min(2 * length, MAX_PAYLOAD_BYTES));
    }
    new DataInputStream(socket.getInputStream()).readFully(receiveBuffer.array(), 0, length);
    return receiveBuffer.slice(0, length);
  }

  private static int computeChecksum(int typeIndex, ByteBuffer payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(typeIndex);
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
