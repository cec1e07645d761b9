package dev.currant.microbenchmark.calibration;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.estimator.Forecaster;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A row cache that applies each key's writes up to the current time when the key is read. */
final class ReplayedRows implements Forecaster.RowSource {
  /** The shard time at the traffic's time 0, at which the catalog was imported. */
  static final long START_CLOCK = 1_800_000_000_000_000_000L;

  private final RowStore.HistoryUpdater historyUpdater =
      new Estimator(ReplicaConfig.createDefault(0, AckHold.ALWAYS), 0);
  private final long[][] writeTimes;
  private final int[] appliedCounts;
  private final long[] histories;
  private long nowNanos;

  /** Writes before {@code processStartNanos} leave a version, but no history. */
  ReplayedRows(long[][] writeTimes, long processStartNanos) {
    this.writeTimes = writeTimes;
    appliedCounts = new int[writeTimes.length];
    Arrays.setAll(
        appliedCounts,
        keyIndex -> Math.abs(Arrays.binarySearch(writeTimes[keyIndex], processStartNanos) + 1));
    histories = new long[writeTimes.length];
  }

  static byte[] encodeKey(int keyIndex) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(keyIndex).array();
  }

  /** The time must not decrease. */
  void setTime(long newNowNanos) {
    nowNanos = newNowNanos;
  }

  @Override
  public boolean readCachedRow(byte[] keyBuffer, int keyOffset, int keyLength, Row row) {
    readRow(ByteBuffer.wrap(keyBuffer).getInt(keyOffset), row);
    return true;
  }

  void readRow(int keyIndex, Row row) {
    row.version = getVersion(keyIndex);
    while (getNextWriteNanos(keyIndex) <= nowNanos) {
      long previousVersion = row.version;
      appliedCounts[keyIndex]++;
      row.version = getVersion(keyIndex);
      if (row.version > previousVersion) {
        histories[keyIndex] =
            historyUpdater.updateHistory(previousVersion, histories[keyIndex], row.version);
      }
    }
    row.writeHistory = histories[keyIndex];
  }

  /** Returns the time of the first write that the key's last read did not include. */
  long getNextWriteNanos(int keyIndex) {
    int appliedCount = appliedCounts[keyIndex];
    long[] times = writeTimes[keyIndex];
    return appliedCount < times.length ? times[appliedCount] : Long.MAX_VALUE;
  }

  private long getVersion(int keyIndex) {
    int appliedCount = appliedCounts[keyIndex];
    long writeNanos = appliedCount == 0 ? 0 : writeTimes[keyIndex][appliedCount - 1];
    return (START_CLOCK + writeNanos) & ~Versions.REPLICA_INDEX_MASK;
  }
}
