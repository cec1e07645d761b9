package dev.currant.microbenchmark.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of a catalog from time 0 on. Each key's writes are the union of a drifting
 * Poisson process, bursts, and the passes of a periodic job. Key indexes say nothing of popularity.
 * Immutable; equal arguments give equal traffic.
 */
public final class CatalogTraffic {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double SECONDS_PER_DAY = 86_400;

  /** A key's number of bursts is proportional to its read weight to this power. */
  private static final double BURST_POPULARITY_EXPONENT = 0.4;

  private record Burst(double startSeconds, double endSeconds, double writesPerSecond) {}

  private record Job(long seed, double periodSeconds, double phaseSeconds) {}

  /** The key is at {@code passPosition}, from 0 to 1, in the passes of its {@code job}. */
  private record Key(
      long seed,
      double readWeight,
      double baseWritesPerSecond,
      List<Burst> bursts,
      @Nullable Job job,
      double passPosition) {}

  private final TrafficShape shape;
  private final double durationSeconds;
  private final Key[] keys;

  public CatalogTraffic(TrafficShape shape, long seed, int keyCount, long durationNanos) {
    this.shape = shape;
    this.durationSeconds = durationNanos / NANOS_PER_SECOND;
    SplittableRandom random = new SplittableRandom(seed);
    double[] readWeights = createReadWeights(keyCount, random);
    double[] writeWeights =
        Arrays.stream(readWeights).map(weight -> drawWriteWeight(weight, random)).toArray();
    double[] burstWeights =
        Arrays.stream(readWeights)
            .map(weight -> Math.pow(weight, BURST_POPULARITY_EXPONENT))
            .toArray();
    scaleToMean(writeWeights, shape.baseWrites().meanWritesPerSecond());
    scaleToMean(burstWeights, shape.bursts().countPerKeyAndDay() / SECONDS_PER_DAY);
    Job[] jobs = new Job[shape.repricing().jobCount()];
    Arrays.setAll(jobs, index -> createJob(index, random));
    this.keys = new Key[keyCount];
    Arrays.setAll(
        keys,
        index ->
            new Key(
                random.nextLong(),
                readWeights[index],
                writeWeights[index],
                createBursts(burstWeights[index], random),
                random.nextDouble() < shape.repricing().keyShare()
                    ? jobs[random.nextInt(jobs.length)]
                    : null,
                random.nextDouble()));
  }

  public int getKeyCount() {
    return keys.length;
  }

  /** Generates the times of all writes of a key, in ascending order. */
  public long[] generateWriteTimes(int keyIndex) {
    Key key = keys[keyIndex];
    SplittableRandom random = new SplittableRandom(key.seed);
    DoubleStream.Builder times = DoubleStream.builder();
    addBaseWrites(key, random, times);
    for (Burst burst : key.bursts) {
      for (double time = burst.startSeconds + random.nextExponential() / burst.writesPerSecond;
          time < burst.endSeconds;
          time += random.nextExponential() / burst.writesPerSecond) {
        times.add(time);
      }
    }
    if (key.job != null) {
      addRepricingWrites(key.job, key.passPosition, random, times);
    }
    return times
        .build()
        .filter(time -> time >= 0 && time < durationSeconds)
        .sorted()
        .mapToLong(time -> (long) (time * NANOS_PER_SECOND))
        .toArray();
  }

  /** Returns a number that is proportional to the key's read rate at {@code timeNanos}. */
  public double computeReadWeight(int keyIndex, long timeNanos) {
    Key key = keys[keyIndex];
    double time = timeNanos / NANOS_PER_SECOND;
    return key.readWeight
        * computeDriftFactor(key, time)
        * (computeBurstRate(key, time) > 0 ? shape.bursts().readFactor() : 1);
  }

  /**
   * Returns the key's true writes per second at {@code timeNanos}. That includes the bursts in
   * progress, and the mean rate of its job.
   */
  public double computeWriteRate(int keyIndex, long timeNanos) {
    Key key = keys[keyIndex];
    double time = timeNanos / NANOS_PER_SECOND;
    return computeBaseRate(key, time)
        + computeBurstRate(key, time)
        + (key.job == null ? 0 : shape.repricing().changeProbability() / key.job.periodSeconds);
  }

  /**
   * Returns the probability of no write within {@code gapNanos} after {@code cutNanos}, as stated
   * by the reference predictor, which knows the key's true write rate at {@code cutNanos}.
   */
  public double computeReferenceConfidence(int keyIndex, long cutNanos, long gapNanos) {
    Key key = keys[keyIndex];
    double time = cutNanos / NANOS_PER_SECOND;
    double gapSeconds = gapNanos / NANOS_PER_SECOND;
    double confidence =
        Math.exp(-gapSeconds * (computeBaseRate(key, time) + computeBurstRate(key, time)));
    if (key.job == null) {
      return confidence;
    }
    // With an unknown phase, the gap contains the floor or the ceiling of this number of passes.
    double passCount = gapSeconds / key.job.periodSeconds;
    double changeProbability = shape.repricing().changeProbability();
    return confidence
        * Math.pow(1 - changeProbability, Math.floor(passCount))
        * (1 - changeProbability * (passCount % 1));
  }

  private double[] createReadWeights(int keyCount, SplittableRandom random) {
    double[] weights = new double[keyCount];
    for (int index = 0; index < keyCount; index++) {
      int swapIndex = random.nextInt(index + 1);
      weights[index] = weights[swapIndex];
      weights[swapIndex] = Math.pow(index + 1, -shape.readExponent());
    }
    return weights;
  }

  private double drawWriteWeight(double readWeight, SplittableRandom random) {
    TrafficShape.BaseWrites base = shape.baseWrites();
    return random.nextDouble() < base.dormantShare()
        ? 0
        : Math.pow(readWeight, base.popularityExponent())
            * Math.exp(base.logDeviation() * random.nextGaussian());
  }

  private static void scaleToMean(double[] values, double mean) {
    double factor = mean / Arrays.stream(values).average().orElseThrow();
    Arrays.setAll(values, index -> values[index] * factor);
  }

  private Job createJob(int jobIndex, SplittableRandom random) {
    List<Double> periods = shape.repricing().periodsSeconds();
    double periodSeconds = periods.get(jobIndex % periods.size());
    return new Job(random.nextLong(), periodSeconds, random.nextDouble(periodSeconds));
  }

  private List<Burst> createBursts(double burstsPerSecond, SplittableRandom random) {
    TrafficShape.Bursts limits = shape.bursts();
    List<Burst> bursts = new ArrayList<>(0);
    for (double time = random.nextExponential() / burstsPerSecond;
        time < durationSeconds;
        time += random.nextExponential() / burstsPerSecond) {
      bursts.add(
          new Burst(
              time,
              time + drawLogUniform(limits.minSeconds(), limits.maxSeconds(), random),
              drawLogUniform(limits.minWritesPerSecond(), limits.maxWritesPerSecond(), random)));
    }
    return bursts;
  }

  private static double drawLogUniform(double min, double max, SplittableRandom random) {
    return min * Math.pow(max / min, random.nextDouble());
  }

  /** Thins a Poisson process at the key's highest possible rate. */
  private void addBaseWrites(Key key, SplittableRandom random, DoubleStream.Builder times) {
    double maxRate =
        key.baseWritesPerSecond
            * Math.exp(shape.drift().logAmplitude())
            * (1 + shape.dailyAmplitude());
    for (double time = random.nextExponential() / maxRate;
        time < durationSeconds;
        time += random.nextExponential() / maxRate) {
      if (random.nextDouble() * maxRate < computeBaseRate(key, time)) {
        times.add(time);
      }
    }
  }

  private void addRepricingWrites(
      Job job, double passPosition, SplittableRandom random, DoubleStream.Builder times) {
    TrafficShape.Repricing repricing = shape.repricing();
    for (long passIndex = -2; passIndex * job.periodSeconds < durationSeconds; passIndex++) {
      double delayShare =
          passPosition * repricing.passShare()
              + hashToUniform(job.seed, passIndex) * repricing.jitterShare();
      if (random.nextDouble() < repricing.changeProbability()) {
        times.add(job.phaseSeconds + (passIndex + delayShare) * job.periodSeconds);
      }
    }
  }

  private double computeBaseRate(Key key, double time) {
    return key.baseWritesPerSecond
        * computeDriftFactor(key, time)
        * (1 + shape.dailyAmplitude() * Math.sin(2 * Math.PI * time / SECONDS_PER_DAY));
  }

  private static double computeBurstRate(Key key, double time) {
    double rate = 0;
    for (Burst burst : key.bursts) {
      rate += time >= burst.startSeconds && time < burst.endSeconds ? burst.writesPerSecond : 0;
    }
    return rate;
  }

  private double computeDriftFactor(Key key, double time) {
    double position = time / shape.drift().sampleIntervalSeconds() + hashToUniform(key.seed, -1);
    long sampleIndex = (long) position;
    double fraction = position - sampleIndex;
    double sample =
        (1 - fraction) * hashToUniform(key.seed, sampleIndex)
            + fraction * hashToUniform(key.seed, sampleIndex + 1);
    return Math.exp(shape.drift().logAmplitude() * (2 * sample - 1));
  }

  private static double hashToUniform(long seed, long index) {
    return new SplittableRandom(seed + 3 + index).nextDouble();
  }
}
