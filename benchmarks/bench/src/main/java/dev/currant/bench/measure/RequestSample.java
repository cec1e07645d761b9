package dev.currant.bench.measure;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.LongBuffer;
import java.util.BitSet;

/**
 * The timing and outcome of one request.
 *
 * @param trafficIndex its traffic entry, or {@link #UNMEASURED}
 * @param shards the indexes of the shards that it addressed
 */
public record RequestSample(
    int trafficIndex,
    int regionIndex,
    boolean isWrite,
    long scheduledNanos,
    long sentNanos,
    long receivedNanos,
    BitSet shards,
    int itemCount,
    int failedItemCount,
    int estimateItemCount,
    int quorumItemCount,
    int leaseItemCount) {
  public static final int UNMEASURED = -1;

  private static final int FIXED_WORD_COUNT = 5;

  long computeLatencyNanos() {
    return receivedNanos - scheduledNanos;
  }

  void packSample(LongArrayList words) {
    long[] shardWords = shards.toLongArray();
    words.add(
        (long) trafficIndex << 48
            | (long) leaseItemCount << 32
            | (long) shardWords.length << 16
            | (long) regionIndex << 1
            | (isWrite ? 1 : 0));
    words.add(scheduledNanos);
    words.add(sentNanos);
    words.add(receivedNanos);
    words.add(
        (long) itemCount << 48
            | (long) failedItemCount << 32
            | (long) estimateItemCount << 16
            | quorumItemCount);
    words.addElements(words.size(), shardWords);
  }

  /** Returns the number of words of the sample that is packed at {@code offset}. */
  static int countPackedWords(LongArrayList words, int offset) {
    return FIXED_WORD_COUNT + (char) (words.getLong(offset) >> 16);
  }

  static RequestSample unpackSample(LongArrayList words, int offset) {
    long header = words.getLong(offset);
    long counts = words.getLong(offset + 4);
    int shardWordCount = countPackedWords(words, offset) - FIXED_WORD_COUNT;
    return new RequestSample(
        (int) (header >> 48),
        (char) header >> 1,
        (header & 1) != 0,
        words.getLong(offset + 1),
        words.getLong(offset + 2),
        words.getLong(offset + 3),
        BitSet.valueOf(
            LongBuffer.wrap(words.elements(), offset + FIXED_WORD_COUNT, shardWordCount)),
        (char) (counts >> 48),
        (char) (counts >> 32),
        (char) (counts >> 16),
        (char) counts,
        (char) (header >> 32));
  }
}
