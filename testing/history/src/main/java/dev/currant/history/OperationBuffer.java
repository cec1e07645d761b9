package dev.currant.history;

import dev.currant.protocol.ReadPath;
import java.util.Arrays;
import java.util.List;

/**
 * A list of operations packed into one primitive array, 56 bytes each, so that the garbage
 * collector has nothing to trace or copy. Not thread-safe.
 */
public final class OperationBuffer {
  private static final int SENT = 0;
  private static final int RECEIVED = 1;
  private static final int VERSION = 2;
  private static final int KEY_AND_SESSION = 3;
  private static final int WRITE_ID_AND_FLAGS = 4;
  private static final int REQUESTED_CONFIDENCE = 5;
  private static final int STATED_CONFIDENCE = 6;
  private static final int STRIDE = 7;

  /** A write has no confidence, and uses that word. */
  private static final int RECEIPT_ERROR = REQUESTED_CONFIDENCE;

  private static final int WRITE_FLAG = 1 << 24;
  private static final List<ReadRecord.Mode> MODES = List.of(ReadRecord.Mode.values());
  private static final List<ReadPath> PATHS = List.of(ReadPath.values());
  private static final List<WriteRecord.Outcome> OUTCOMES = List.of(WriteRecord.Outcome.values());

  private long[] words = new long[64 * STRIDE];
  private int operationCount;

  public void addRead(ReadRecord read) {
    int flags =
        read.regionIndex() << 16 | MODES.indexOf(read.mode()) << 8 | PATHS.indexOf(read.path());
    int base = addOperation(read, read.writeId(), flags);
    words[base + REQUESTED_CONFIDENCE] = Double.doubleToRawLongBits(read.requestedConfidence());
    words[base + STATED_CONFIDENCE] = Double.doubleToRawLongBits(read.statedConfidence());
  }

  public void addWrite(WriteRecord write) {
    int flags = WRITE_FLAG | OUTCOMES.indexOf(write.outcome()) << 8 | (write.isDelete() ? 1 : 0);
    int base = addOperation(write, write.writeId(), flags);
    words[base + RECEIPT_ERROR] = write.receiptErrorNanos();
  }

  public int getOperationCount() {
    return operationCount;
  }

  public void clearOperations() {
    operationCount = 0;
  }

  public void addOperations(OperationBuffer source) {
    ensureCapacity(operationCount + source.operationCount);
    System.arraycopy(
        source.words, 0, words, operationCount * STRIDE, source.operationCount * STRIDE);
    operationCount += source.operationCount;
  }

  long getSentNanos(int index) {
    return words[index * STRIDE + SENT];
  }

  long getReceivedNanos(int index) {
    return words[index * STRIDE + RECEIVED];
  }

  public Operation getOperation(int index) {
    int base = index * STRIDE;
    int keyIndex = (int) (words[base + KEY_AND_SESSION] >> 32);
    int sessionId = (int) words[base + KEY_AND_SESSION];
    int writeId = (int) (words[base + WRITE_ID_AND_FLAGS] >> 32);
    int flags = (int) words[base + WRITE_ID_AND_FLAGS];
    if ((flags & WRITE_FLAG) != 0) {
      return new WriteRecord(
          words[base + SENT],
          words[base + RECEIVED],
          keyIndex,
          sessionId,
          writeId,
          (flags & 1) != 0,
          OUTCOMES.get(flags >> 8 & 0xff),
          words[base + VERSION],
          words[base + RECEIPT_ERROR]);
    }
    return new ReadRecord(
        words[base + SENT],
        words[base + RECEIVED],
        keyIndex,
        sessionId,
        flags >> 16 & 0xff,
        MODES.get(flags >> 8 & 0xff),
        Double.longBitsToDouble(words[base + REQUESTED_CONFIDENCE]),
        writeId,
        words[base + VERSION],
        Double.longBitsToDouble(words[base + STATED_CONFIDENCE]),
        PATHS.get(flags & 0xff));
  }

  void removeReceivedBefore(long horizonNanos) {
    int keptCount = 0;
    for (int index = 0; index < operationCount; index++) {
      if (getReceivedNanos(index) >= horizonNanos) {
        System.arraycopy(words, index * STRIDE, words, keptCount++ * STRIDE, STRIDE);
      }
    }
    operationCount = keptCount;
  }

  private int addOperation(Operation operation, int writeId, int flags) {
    if (operation.receivedNanos() < operation.sentNanos()) {
      throw new IllegalArgumentException("receivedNanos is before sentNanos: " + operation);
    }
    ensureCapacity(operationCount + 1);
    int base = operationCount++ * STRIDE;
    words[base + SENT] = operation.sentNanos();
    words[base + RECEIVED] = operation.receivedNanos();
    words[base + VERSION] = operation.version();
    words[base + KEY_AND_SESSION] = packInts(operation.keyIndex(), operation.sessionId());
    words[base + WRITE_ID_AND_FLAGS] = packInts(writeId, flags);
    return base;
  }

  private void ensureCapacity(int requiredCount) {
    int requiredWords = Math.multiplyExact(requiredCount, STRIDE);
    if (requiredWords > words.length) {
      words = Arrays.copyOf(words, Math.max(requiredWords, words.length + words.length / 2));
    }
  }

  private static long packInts(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }
}
