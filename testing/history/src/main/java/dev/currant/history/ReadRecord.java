package dev.currant.history;

import dev.currant.protocol.ReadPath;

/**
 * One item of a successful read. A failed read promises nothing, so it is not recorded.
 *
 * @param regionIndex the client's region, 0 to 255
 * @param writeId the {@link WriteRecord#writeId} that the returned value carries, {@link
 *     #MISSING_VALUE}, {@link #CORRUPT_VALUE} or {@link #EARLIER_VALUE}
 */
public record ReadRecord(
    long sentNanos,
    long receivedNanos,
    int keyIndex,
    int sessionId,
    int regionIndex,
    Mode mode,
    double requestedConfidence,
    int writeId,
    long version,
    double statedConfidence,
    ReadPath path)
    implements Operation {
  /** The reply was nil. */
  public static final int MISSING_VALUE = -1;

  /** The reply was a value that no client writes. */
  public static final int CORRUPT_VALUE = -2;

  /** The reply was an intact value of this key from before the history; see {@link HistoryPart}. */
  public static final int EARLIER_VALUE = -3;

  /** Plain reads form one session, since they are ordered across connections and regions. */
  private static final int PLAIN_SESSION_ID = Integer.MAX_VALUE;

  private static final double DEFAULT_CONFIDENCE = 0.999;

  /**
   * Creates an item of {@code GET} or {@code MGET}. Its reply has no version, which the checker
   * infers, and is never an estimate.
   */
  public static ReadRecord createPlainRead(
      long sentNanos, long receivedNanos, int keyIndex, int regionIndex, int writeId) {
    return new ReadRecord(
        sentNanos,
        receivedNanos,
        keyIndex,
        PLAIN_SESSION_ID,
        regionIndex,
        Mode.DYNAMIC,
        DEFAULT_CONFIDENCE,
        writeId,
        0,
        1,
        ReadPath.WATERMARK);
  }

  /** For a read with {@code FALLBACK}, whose answer on that path counts as one at p = 0. */
  public ReadRecord permitFallback() {
    return path != ReadPath.FALLBACK
        ? this
        : new ReadRecord(
            sentNanos,
            receivedNanos,
            keyIndex,
            sessionId,
            regionIndex,
            Mode.DYNAMIC,
            0,
            writeId,
            version,
            statedConfidence,
            path);
  }

  /** Returns whether the stated confidence is a prediction. */
  boolean isEstimated() {
    return path == ReadPath.ESTIMATE || path == ReadPath.FALLBACK;
  }

  boolean isPlain() {
    return sessionId == PLAIN_SESSION_ID;
  }

  ReadRecord withVersion(long newVersion) {
    return new ReadRecord(
        sentNanos,
        receivedNanos,
        keyIndex,
        sessionId,
        regionIndex,
        mode,
        requestedConfidence,
        writeId,
        newVersion,
        statedConfidence,
        path);
  }

  /** What the client requested. */
  public enum Mode {
    /** A read through the gate at the requested confidence. */
    DYNAMIC,
    /** A read with the {@code QUORUM} option. */
    QUORUM,
    /** A quorum read after the last write and the last fault, which verifies durability. */
    FINAL
  }
}
