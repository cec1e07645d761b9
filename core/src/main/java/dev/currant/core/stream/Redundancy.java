package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * Decides how often and when each segment of one link is repeated. Losing every copy of a segment
 * stalls the stream for one round trip. See journal/transport.md. Owned by the replica thread.
 */
final class Redundancy {
  /** The delays of the repeats, most useful first. The shortest means the next heartbeat. */
  private static final long[] RANDOM_LOSS_DELAYS_NANOS = {1, 5 * MILLISECOND};

  private static final long[] BURST_LOSS_DELAYS_NANOS = {6 * MILLISECOND, 24 * MILLISECOND, 1};

  /** Independent loss of a few percent almost never removes this many consecutive segments. */
  private static final int MIN_BURST_SEGMENTS = 4;

  /** Reports of gaps that are closer together than this belong to one burst. */
  private static final long MIN_BURST_SPACING_NANOS = 20 * MILLISECOND;

  private static final long BURST_MEMORY_NANOS = 30 * SECOND;

  /**
   * The loss rate that is assumed until more is measured. It needs no copy unless a voter is down.
   */
  private static final double MIN_LOSS = 5e-6;

  /** The share of time for which a stream may stall behind a retransmission. */
  private static final double MAX_STALL_SHARE = 0.002;

  /** The same while a voter is down, when every stall delays the receiver's reads. */
  private static final double MAX_UNCOVERED_STALL_SHARE = 0.0001;

  /** A voter that has returned may need this long until its own streams count again. */
  private static final long VOTER_OUTAGE_MEMORY_NANOS = 3 * SECOND;

  /** Copies never take a link past this rate: a bulk load needs throughput more than low delay. */
  private static final double MAX_BYTES_PER_SECOND = 16e6;

  /**
   * On a busy link a third copy costs the replica thread more than the stalls that it prevents, as
   * long as another stream covers them. It is then sent while this many copies would fit.
   */
  private static final double MIN_HEADROOM_FOR_THIRD_COPY = 8;

  private static final double USABLE_CAPACITY_SHARE = 0.95;
  private static final long MIN_CAPACITY_MEMORY_NANOS = SECOND;
  private static final long MAX_CAPACITY_MEMORY_NANOS = 60 * SECOND;

  private long[] delaysNanos = RANDOM_LOSS_DELAYS_NANOS;
  private int repeatCount = 1;
  private long lastGapNanos = Times.DISTANT_PAST;
  private long burstNanos = Times.DISTANT_PAST;
  private long voterOutageNanos = Times.DISTANT_PAST;
  private double capacityBytesPerSecond;
  private long capacityMemoryNanos = MIN_CAPACITY_MEMORY_NANOS;
  private long capacityExpiryNanos = Times.DISTANT_PAST;

  int getRepeatCount() {
    return repeatCount;
  }

  long getRepeatDelayNanos(int repeatIndex) {
    return delaysNanos[repeatIndex];
  }

  /**
   * Records that the peer lacks {@code segmentCount} consecutive segments. Only a second burst adds
   * copies: a single one is usually a freeze or a cut, and the peer needs its CPU to recover.
   */
  void recordGap(long segmentCount, long nowNanos) {
    if (segmentCount < MIN_BURST_SEGMENTS) {
      return;
    }
    long spacingNanos = nowNanos - lastGapNanos;
    lastGapNanos = nowNanos;
    if (spacingNanos >= MIN_BURST_SPACING_NANOS && spacingNanos < BURST_MEMORY_NANOS) {
      burstNanos = nowNanos;
    }
  }

  /**
   * Records what an overloaded link delivered. The limit expires, which tests the link again, and
   * it lasts longer each time that the test fails.
   */
  void recordCapacity(double bytesPerSecond, long nowNanos) {
    if (nowNanos >= capacityExpiryNanos) {
      boolean recurring = nowNanos - capacityExpiryNanos < 2 * SECOND;
      capacityMemoryNanos =
          recurring
              ? Math.min(MAX_CAPACITY_MEMORY_NANOS, 4 * capacityMemoryNanos)
              : MIN_CAPACITY_MEMORY_NANOS;
    }
    capacityBytesPerSecond = bytesPerSecond;
    capacityExpiryNanos = nowNanos + capacityMemoryNanos;
  }

  void recordVoterOutage(long nowNanos) {
    voterOutageNanos = nowNanos;
  }

  /** Returns the rate, copies included, above which no copy is added. */
  double getMaxBytesPerSecond(long nowNanos) {
    return nowNanos < capacityExpiryNanos
        ? Math.min(MAX_BYTES_PER_SECOND, USABLE_CAPACITY_SHARE * capacityBytesPerSecond)
        : MAX_BYTES_PER_SECOND;
  }

  /** {@code maxCopyCount} counts the first transmission too. */
  void chooseRepeats(
      double averageLoss, double segmentsPerRoundTrip, double maxCopyCount, long nowNanos) {
    boolean bursty = nowNanos - burstNanos < BURST_MEMORY_NANOS;
    delaysNanos = bursty ? BURST_LOSS_DELAYS_NANOS : RANDOM_LOSS_DELAYS_NANOS;
    int maxRepeatCount = (int) Math.min(delaysNanos.length, maxCopyCount - 1);
    boolean covered = nowNanos - voterOutageNanos >= VOTER_OUTAGE_MEMORY_NANOS;
    double maxStallShare = covered ? MAX_STALL_SHARE : MAX_UNCOVERED_STALL_SHARE;
    if (covered && !bursty && maxCopyCount < MIN_HEADROOM_FOR_THIRD_COPY) {
      maxRepeatCount = Math.min(1, maxRepeatCount);
    }
    double loss = Math.max(MIN_LOSS, averageLoss);
    double stallShare = loss * segmentsPerRoundTrip;
    repeatCount = 0;
    while (repeatCount < maxRepeatCount && (bursty || stallShare > maxStallShare)) {
      stallShare *= loss;
      repeatCount++;
    }
  }
}
