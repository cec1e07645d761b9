package dev.currant.protocol;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Orders a sender's writes to one shard after those that it abandoned. See
 * journal/abandoned-writes.md.
 *
 * <p>Each attempt carries the options {@code BEFORE}, the shard's clock at the attempt's expiry,
 * and {@code AFTER}, the highest {@code BEFORE} of an abandoned write. A coordinator stamps only
 * versions between them. The sender abandons no write before its expiry, so the shard's clock has
 * passed {@code AFTER} by then. A wrong estimate of that clock causes refusals, never a wrong
 * order.
 *
 * <p>Times are the sender's monotonic nanoseconds. Owned by one thread, except where noted.
 */
public final class WriteFence {
  /** The {@code AFTER} of a write without a lower bound. */
  public static final long NO_AFTER_CLOCK = 0;

  /** The {@code BEFORE} of a write without an upper bound. */
  public static final long NO_BEFORE_CLOCK = Long.MAX_VALUE;

  /** Covers one TCP retransmission. */
  private static final long MIN_LIFETIME_NANOS = 250_000_000;

  /** The shard's clock falls behind the sender's by at most 500 ppm of drift and 500 of slew. */
  private static final long DRIFT_DIVISOR = 1_000;

  /**
   * A shard's clock may stand still during an outage, and then needs this long to reach an {@code
   * AFTER} from that time. It exceeds the Java client's longest probe interval.
   */
  private static final long MAX_SAMPLE_AGE_NANOS = 11_000_000_000L;

  /** Twice the usual interval of an idle connection's probes. */
  private static final long HEALTHY_SAMPLE_PRECEDENCE_NANOS = 2_000_000_000L;

  /** NTP can speed a clock up by one part in this many. */
  private static final long SLEW_DIVISOR = 12;

  /** A voter's clock follows the highest one within a one-way link delay. */
  private static final long MAX_VOTER_LAG_NANOS = 250_000_000;

  private final AtomicLong afterClock = new AtomicLong(NO_AFTER_CLOCK);
  private boolean hasSample;
  private boolean sampleHealthy;
  private long sampleNanos;

  /** A lower bound of the shard's clock at {@code sampleNanos}. */
  private long sampleClock;

  /** The same, if NTP has sped up the sender's clock as far as it can. */
  private long slewedSampleClock;

  /** Records that a serving replica read {@code shardClock} between the two times. */
  public void recordProbe(long sentNanos, long receivedNanos, long shardClock) {
    // A delayed reply keeps the estimate. One that contradicts it shows that the shard's clock has
    // lost time, and then only the reply's own clock is a lower bound.
    long estimatedClock = convertToShardClock(receivedNanos);
    boolean keepsEstimate = hasSample && estimatedClock <= shardClock + (receivedNanos - sentNanos);
    sampleClock = keepsEstimate ? Math.max(shardClock, estimatedClock) : shardClock;
    long elapsedNanos = receivedNanos - sampleNanos;
    long slewedClock = slewedSampleClock + elapsedNanos - elapsedNanos / SLEW_DIVISOR;
    slewedSampleClock = keepsEstimate ? Math.max(shardClock, slewedClock) : shardClock;
    sampleNanos = receivedNanos;
    hasSample = true;
    sampleHealthy = true;
  }

  /**
   * Call it before the first sample of a voter that may have restarted. The shard's clock can lose
   * time in an outage, and no reply contradicts a loss of less than its round trip.
   */
  public void discardSamples() {
    hasSample = false;
    sampleHealthy = false;
  }

  /**
   * As {@link #recordProbe}, for a {@code HEALTH} reply. A {@code degraded} replica may be cut off
   * and have missed a step of the shard's clock, so it replaces no recent sample of a healthy one.
   */
  public void recordHealthReply(
      long sentNanos, long receivedNanos, long shardClock, boolean degraded) {
    if (!degraded
        || !sampleHealthy
        || receivedNanos - sampleNanos > HEALTHY_SAMPLE_PRECEDENCE_NANOS) {
      recordProbe(sentNanos, receivedNanos, shardClock);
      sampleHealthy = !degraded;
    }
  }

  /**
   * Returns the time until which an attempt that is sent now may be stamped. The second half of
   * {@code timeoutNanos} is left for replication or for another attempt.
   */
  public static long computeExpiryNanos(long nowNanos, long timeoutNanos, long roundTripNanos) {
    long lifetimeNanos = Math.max(MIN_LIFETIME_NANOS, timeoutNanos / 2) + roundTripNanos;
    return nowNanos + Math.min(timeoutNanos, lifetimeNanos);
  }

  /** Returns the {@code BEFORE} of an attempt, or {@link #NO_BEFORE_CLOCK} before any probe. */
  public long computeBeforeClock(long nowNanos, long expiryNanos) {
    long excessAgeNanos = Math.max(0, nowNanos - sampleNanos - MAX_SAMPLE_AGE_NANOS);
    return hasSample ? convertToShardClock(expiryNanos - excessAgeNanos) : NO_BEFORE_CLOCK;
  }

  /** Returns a recent clock that every voter has passed. Needs {@link #hasRecentSample}. */
  public long computePastClock(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    return slewedSampleClock + elapsedNanos - elapsedNanos / SLEW_DIVISOR - MAX_VOTER_LAG_NANOS;
  }

  /** Returns whether an attempt that is sent now gets a {@code BEFORE} for its whole lifetime. */
  public boolean hasRecentSample(long nowNanos) {
    return hasSample && nowNanos - sampleNanos <= MAX_SAMPLE_AGE_NANOS;
  }

  /**
   * Returns when the shard's clock has reached {@code beforeClock}, even if NTP speeds up the
   * sender's. A node's own clock is not slewed, and needs no such margin.
   */
  public long computeSlewedExpiryNanos(long beforeClock) {
    long remainingNanos = beforeClock - slewedSampleClock;
    return sampleNanos + remainingNanos + remainingNanos / (SLEW_DIVISOR - 1);
  }

  private long convertToShardClock(long timeNanos) {
    long elapsedNanos = timeNanos - sampleNanos;
    return sampleClock + elapsedNanos - elapsedNanos / DRIFT_DIVISOR;
  }

  /** Orders all later writes after one whose version is below {@code beforeClock}. Thread-safe. */
  public void recordAbandonedWrite(long beforeClock) {
    if (beforeClock != NO_BEFORE_CLOCK) {
      afterClock.accumulateAndGet(beforeClock, Math::max);
    }
  }

  /** Thread-safe. */
  public long getAfterClock() {
    return afterClock.get();
  }
}
