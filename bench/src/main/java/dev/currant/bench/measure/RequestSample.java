package dev.currant.bench.measure;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The timing and outcome of one request.
 *
 * @param trafficIndex its traffic entry, or {@link #UNMEASURED}
 * @param shardMask one bit for each shard that it addressed
 */
public record RequestSample(
    int trafficIndex,
    int regionIndex,
    boolean isWrite,
    long scheduledNanos,
    long sentNanos,
    long receivedNanos,
    long shardMask,
    int itemCount,
    int failedItemCount,
    int estimateItemCount,
    int quorumItemCount) {
  public static final int UNMEASURED = -1;

  static final int PACKED_WORD_COUNT = 6;

  long computeLatencyNanos() {
    return receivedNanos - scheduledNanos;
  }

  void packSample(LongArrayList words) {
    words.add((long) trafficIndex << 32 | (long) regionIndex << 1 | (isWrite ? 1 : 0));
    words.add(scheduledNanos);
    words.add(sentNanos);
    words.add(receivedNanos);
    words.add(shardMask);
    words.add(
        (long) itemCount << 48
            | (long) failedItemCount << 32
            | (long) estimateItemCount << 16
            | quorumItemCount);
  }

  static RequestSample unpackSample(LongArrayList words, int offset) {
    long header = words.getLong(offset);
    long counts = words.getLong(offset + 5);
    return new RequestSample(
        (int) (header >> 32),
        (int) header >> 1,
        (header & 1) != 0,
        words.getLong(offset + 1),
        words.getLong(offset + 2),
        words.getLong(offset + 3),
        words.getLong(offset + 4),
        (char) (counts >> 48),
        (char) (counts >> 32),
        (char) (counts >> 16),
        (char) counts);
  }
}
