package dev.currant.core.sequencer;

import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.ReceiptRecord;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The receipts of recent results, in memory only. A receipt names its result's base, and holds the
 * id, length and replies of each request. A retry that needs a missing one gets {@code UNKNOWN}.
 * Owned by the replica thread.
 */
final class ReceiptTable {
  private static final long RETENTION_NANOS = 5 * Times.SECOND;
  private static final long MAX_TOTAL_BYTES = 32 << 20;

  /** The requests of a result whose replies exceed this sum are listed with empty replies. */
  private static final int MAX_REPLY_BYTES = 2 << 20;

  private static final int OVERHEAD_BYTES = 80;

  /** The encoded replies to one attempt. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Answer(Attempt attempt, byte[] replies) {}

  /**
   * The requests in a row and in its chain of bases.
   *
   * @param oldestVersion the first base whose requests are not included
   * @param repliesById empty for a request whose replies were too large to keep
   */
  record Chain(long oldestVersion, Long2ObjectMap<byte[]> repliesById) {}

  private final Long2ObjectLinkedOpenHashMap<ReceiptRecord> receiptsByVersion =
      new Long2ObjectLinkedOpenHashMap<>();
  private long sizeBytes;

  /** Replies that may contain a value are also omitted beyond a sum of {@code maxValueBytes}. */
  static ReceiptRecord createReceipt(
      long version, long baseVersion, List<Answer> answers, long maxValueBytes) {
    int replyBytes = 0;
    int[] lengths = new int[answers.size()];
    for (int index = 0; index < answers.size(); index++) {
      Answer answer = answers.get(index);
      long maxBytes =
          Attempt.returnsValue(answer.attempt.updates)
              ? Math.min(MAX_REPLY_BYTES, maxValueBytes)
              : MAX_REPLY_BYTES;
      lengths[index] = replyBytes + answer.replies.length <= maxBytes ? answer.replies.length : 0;
      replyBytes += lengths[index];
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(answers.size() * (Long.BYTES + Integer.BYTES) + replyBytes);
    for (int index = 0; index < answers.size(); index++) {
      Answer answer = answers.get(index);
      buffer
          .putLong(answer.attempt.record.requestId())
          .putInt(lengths[index])
          .put(answer.replies, 0, lengths[index]);
    }
    return new ReceiptRecord(version, baseVersion, buffer.array());
  }

  void addReceipt(ReceiptRecord receipt) {
    if (receiptsByVersion.put(receipt.version(), receipt) == null) {
      sizeBytes += OVERHEAD_BYTES + receipt.replies().length;
    }
  }

  /** Returns the receipts from {@code minClock} on of the sequencers in {@code voterMask}. */
  List<ReceiptRecord> listReceipts(int voterMask, long minClock) {
    return receiptsByVersion.values().stream()
        .filter(
            receipt ->
                receipt.version() >= minClock
                    && (voterMask & (1 << Versions.getCoordinatorIndex(receipt.version()))) != 0)
        .toList();
  }

  void removeOldReceipts(long clock) {
    while (!receiptsByVersion.isEmpty()
        && (sizeBytes > MAX_TOTAL_BYTES
            || receiptsByVersion.firstLongKey() < clock - RETENTION_NANOS)) {
      sizeBytes -= OVERHEAD_BYTES + receiptsByVersion.removeFirst().replies().length;
    }
  }

  /** Follows the receipts from {@code version} until one is missing or below {@code minClock}. */
  Chain followChain(long version, long minClock) {
    Long2ObjectMap<byte[]> repliesById = new Long2ObjectOpenHashMap<>(0);
    long oldestVersion = version;
    while (oldestVersion >= minClock && receiptsByVersion.containsKey(oldestVersion)) {
      ReceiptRecord receipt = receiptsByVersion.get(oldestVersion);
      for (ByteBuffer buffer = ByteBuffer.wrap(receipt.replies()); buffer.hasRemaining(); ) {
        repliesById.put(buffer.getLong(), EntryRecord.decodeBytes(buffer));
      }
      oldestVersion = receipt.baseVersion();
    }
    return new Chain(oldestVersion, repliesById);
  }
}
