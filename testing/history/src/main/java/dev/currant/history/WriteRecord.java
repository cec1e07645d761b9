package dev.currant.history;

/**
 * A write or a delete, whatever its outcome.
 *
 * @param writeId unique among writes and deletes, and dense from 0. The written value carries it.
 * @param version the acknowledged version; ignored for other outcomes
 * @param receiptErrorNanos how long after {@code receivedNanos} the receipt may really have been,
 *     if another machine timed it
 */
public record WriteRecord(
    long sentNanos,
    long receivedNanos,
    int keyIndex,
    int sessionId,
    int writeId,
    boolean isDelete,
    Outcome outcome,
    long version,
    long receiptErrorNanos)
    implements Operation {

  /** Creates a write that was timed on the checker's own clock. */
  public WriteRecord(
      long sentNanos,
      long receivedNanos,
      int keyIndex,
      int sessionId,
      int writeId,
      boolean isDelete,
      Outcome outcome,
      long version) {
    this(sentNanos, receivedNanos, keyIndex, sessionId, writeId, isDelete, outcome, version, 0);
  }

  /** What the client learned about the write. */
  public enum Outcome {
    ACKNOWLEDGED,
    /** {@code UNKNOWN}, a timeout or a lost connection: the write may still appear. */
    UNKNOWN,
    /** {@code UNAVAILABLE} or {@code BUSY}: the write must never appear. */
    REJECTED
  }
}
