package dev.currant.client.internal.connection;

/**
 * Bounds the bytes that a connection has sent and its node has not yet read. Excess load then waits
 * in the client, where refusing it costs the node nothing. A reply confirms every byte before its
 * command. Probes ensure that requests which wait at the gate take no room. Owned by one I/O
 * thread. See journal/overload.md.
 */
public final class SendWindow {
  public static final long MIN_BYTES = 1 << 20;

  /** A distant node gets 125 MB/s times the round trip on top. */
  private static final long ROUND_TRIP_NANOS_PER_BYTE = 8;

  private long sentBytes;
  private long sentBytesAtProbe;
  private long confirmedBytes;
  private long sizeBytes = MIN_BYTES;

  boolean isFull() {
    return sentBytes - confirmedBytes >= sizeBytes;
  }

  /** Returns true from half of the window on, so that the node has work while the reply travels. */
  boolean needsProbe() {
    return sentBytes - confirmedBytes >= sizeBytes / 2;
  }

  void recordSentBytes(int byteCount) {
    sentBytes += byteCount;
  }

  long getSentBytes() {
    return sentBytes;
  }

  /** Records that the node has read the connection's first {@code byteCount} bytes. */
  void confirmBytes(long byteCount) {
    confirmedBytes = Math.max(confirmedBytes, byteCount);
  }

  void recordProbeQueued() {
    sentBytesAtProbe = sentBytes;
  }

  void recordProbeReply(long shortestRoundTripNanos) {
    confirmBytes(sentBytesAtProbe);
    sizeBytes = MIN_BYTES + shortestRoundTripNanos / ROUND_TRIP_NANOS_PER_BYTE;
  }
}
