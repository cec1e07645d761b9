package dev.currant.simulation.client;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.node.Request;
import org.jspecify.annotations.Nullable;

/** The part of a request and its reply that goes into the history. */
public abstract class RecordedCall implements Request {
  public final boolean isWrite;
  public final int keyIndex;
  public int regionIndex;
  public ReadRecord.Mode mode = ReadRecord.Mode.DYNAMIC;
  public double confidence;
  public long fallbackNanos = RequestOptions.NO_FALLBACK;
  public long sentNanos;

  /** The id of this write, or of the write whose value this read returned. */
  public int writeId = ReadRecord.MISSING_VALUE;

  // The reply sets these.
  public long version;
  public ReadPath path = ReadPath.QUORUM;
  public @Nullable ErrorCode errorCode;
  private double statedConfidence;
  private long fenceClock;
  private boolean isExemptFallback;

  protected RecordedCall(boolean isWrite, int keyIndex, int regionIndex) {
    this.isWrite = isWrite;
    this.keyIndex = keyIndex;
    this.regionIndex = regionIndex;
  }

  @Override
  public final boolean isWrite() {
    return isWrite;
  }

  @Override
  public final int getKeyIndex() {
    return keyIndex;
  }

  @Override
  public final void receiveFenceClock(long clock) {
    fenceClock = clock;
  }

  /** Merges the clocks of this call's reply from a node. */
  final void mergeReplyClocks(
      SessionToken token, int nodeIndex, long sessionClock, int regionCount) {
    token.mergeClock(nodeIndex, sessionClock);
    token.mergeClock((nodeIndex + 1) % regionCount, fenceClock);
  }

  public final boolean hasSucceeded() {
    return errorCode == null;
  }

  protected final void setReadResult(ReadResult result) {
    version = result.row.version;
    path = result.path;
    statedConfidence = result.confidence;
  }

  final boolean hasFallenBack() {
    return path == ReadPath.FALLBACK && fallbackNanos != RequestOptions.NO_FALLBACK;
  }

  /** As {@link #hasFallenBack}, but also after {@link #exemptFromStaleness}. */
  final boolean wasAnsweredByFallback() {
    return isExemptFallback || hasFallenBack();
  }

  /** Records a read as one at confidence 0, unless it rests on no clock. */
  final void exemptFromStaleness() {
    if (path != ReadPath.QUORUM && (statedConfidence >= confidence || hasFallenBack())) {
      isExemptFallback |= hasFallenBack();
      mode = hasFallenBack() ? ReadRecord.Mode.DYNAMIC : mode;
      path = ReadPath.ESTIMATE;
      confidence = 0;
      statedConfidence = 0;
    }
  }

  /** Adds this completed call to {@code history}, unless it is a failed read. */
  protected final void addRecord(
      OperationBuffer history, long receivedNanos, int sessionId, boolean isDelete) {
    if (isWrite) {
      history.addWrite(
          new WriteRecord(
              sentNanos,
              receivedNanos,
              keyIndex,
              sessionId,
              writeId,
              isDelete,
              getWriteOutcome(),
              version));
    } else if (hasSucceeded()) {
      ReadRecord read =
          new ReadRecord(
              sentNanos,
              receivedNanos,
              keyIndex,
              sessionId,
              regionIndex,
              mode,
              confidence,
              writeId,
              version,
              statedConfidence,
              path);
      history.addRead(hasFallenBack() ? read.permitFallback() : read);
    }
  }

  private WriteRecord.Outcome getWriteOutcome() {
    if (hasSucceeded()) {
      return WriteRecord.Outcome.ACKNOWLEDGED;
    }
    return errorCode == ErrorCode.UNKNOWN
        ? WriteRecord.Outcome.UNKNOWN
        : WriteRecord.Outcome.REJECTED;
  }
}
