package dev.currant.simulation.traffic;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.estimator.Estimator;
import dev.currant.protocol.Versions;
import dev.currant.simulation.load.ZipfDistribution;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.storage.Catalog;
import java.util.SplittableRandom;

/**
 * The background traffic, and the rows that it would have left had it run forever: each key's past
 * writes are drawn from the key's own Poisson process.
 */
final class StandardMix implements Catalog {
  static final double READS_PER_NODE_PER_SECOND = 20_000;
  static final double READS_PER_SECOND = 3 * READS_PER_NODE_PER_SECOND;
  static final double WRITES_PER_SECOND = 0.03 * READS_PER_SECOND;

  private static final int PAST_WRITE_COUNT = 24;
  private static final long COORDINATOR_BITS = 7;

  final ZipfDistribution readKeys;
  final ZipfDistribution writeKeys;
  private final int keyCount;
  private final long seed;

  /** Belongs to no replica; it only encodes write histories. */
  private final Estimator historyEncoder;

  StandardMix(int keyCount, long seed, ReplicaConfig firstReplicaConfig) {
    this.readKeys = new ZipfDistribution(keyCount, 0.99);
    this.writeKeys = new ZipfDistribution(keyCount, 0.6);
    this.keyCount = keyCount;
    this.seed = new SplittableRandom(seed).nextLong();
    this.historyEncoder = new Estimator(firstReplicaConfig, 0);
  }

  double getWritesPerSecond(int keyIndex) {
    return WRITES_PER_SECOND * writeKeys.getProbability(keyIndex);
  }

  @Override
  public long getVersion(int keyIndex) {
    if (keyIndex >= keyCount) {
      return Versions.NEVER_WRITTEN;
    }
    return drawEarlierVersion(
        MachineClock.EPOCH_NANOS,
        getWritesPerSecond(keyIndex),
        new SplittableRandom(seed + keyIndex));
  }

  @Override
  public long createWriteHistory(int keyIndex) {
    if (keyIndex >= keyCount) {
      return 0;
    }
    SplittableRandom random = new SplittableRandom(seed + keyIndex);
    double writesPerSecond = getWritesPerSecond(keyIndex);
    long[] versions = new long[PAST_WRITE_COUNT];
    long version = MachineClock.EPOCH_NANOS;
    for (int index = 0; index < versions.length; index++) {
      version = drawEarlierVersion(version, writesPerSecond, random);
      versions[index] = version;
    }
    long history = 0;
    for (int index = versions.length - 1; index > 0; index--) {
      history = historyEncoder.updateHistory(versions[index], history, versions[index - 1]);
    }
    return history;
  }

  private static long drawEarlierVersion(
      long version, double writesPerSecond, SplittableRandom random) {
    long intervalNanos = (long) (random.nextExponential() * Durations.SECOND / writesPerSecond);
    return (version - intervalNanos - 1) & ~COORDINATOR_BITS;
  }
}
