package dev.currant.bench.mix;

import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** How requests choose keys. Each sampler belongs to one thread. */
public enum KeyDistribution {
  UNIFORM(0, 0),
  /** The standard mix's: exponent 0.99 for reads and 0.6 for writes, on the same ranking. */
  ZIPF(0.99, 0.6);

  /** A prime above every key count, so that multiplying by it permutes the ranks. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final double readExponent;
  private final double writeExponent;

  KeyDistribution(double readExponent, double writeExponent) {
    this.readExponent = readExponent;
    this.writeExponent = writeExponent;
  }

  /** Returns a sampler whose most popular key has index 0. */
  public IntSupplier createReadRankSampler(int keyCount, SplittableRandom random) {
    return createRankSampler(keyCount, readExponent, random);
  }

  public IntSupplier createWriteRankSampler(int keyCount, SplittableRandom random) {
    return createRankSampler(keyCount, writeExponent, random);
  }

  /** Returns a sampler with a new seed, whose popular keys are spread over all indexes. */
  public IntSupplier createReadSampler(int keyCount) {
    return permuteRanks(createReadRankSampler(keyCount, new SplittableRandom()), keyCount);
  }

  public IntSupplier createWriteSampler(int keyCount) {
    return permuteRanks(createWriteRankSampler(keyCount, new SplittableRandom()), keyCount);
  }

  private static IntSupplier permuteRanks(IntSupplier ranks, int keyCount) {
    return () -> (int) ((ranks.getAsInt() + 1) * RANK_MULTIPLIER % keyCount);
  }

  private static IntSupplier createRankSampler(
      int keyCount, double exponent, SplittableRandom random) {
    if (exponent == 0) {
      return () -> random.nextInt(keyCount);
    }
    DiscreteSampler ranks = RejectionInversionZipfSampler.of(random::nextLong, keyCount, exponent);
    return () -> ranks.sample() - 1;
  }
}
