package dev.currant.simulation.scenario;

/**
 * One write to each of many keys, each of which another client reads upon the acknowledgement.
 *
 * @param firstKeyIndex with {@code keyCount}, the range of keys
 * @param writerMask the bit mask of the regions from which each write draws its own
 * @param readerMask the same for each read
 * @param readsPerKey how often the reader reads its key
 * @param readIntervalNanos the time between the reads of one key
 */
public record WriteBurst(
    long startNanos,
    long durationNanos,
    int firstKeyIndex,
    int keyCount,
    int writerMask,
    int readerMask,
    double confidence,
    int readsPerKey,
    long readIntervalNanos) {

  public long getEndNanos() {
    return startNanos + durationNanos;
  }
}
