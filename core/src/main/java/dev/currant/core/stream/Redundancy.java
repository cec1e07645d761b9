package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.time.Times;
import dev.currant.core.wire.ParityWindow;

/**
 * Decides how often and when each segment of one link is repeated. Losing every copy of a segment
 * stalls the stream for one round trip. See journal/transport.md and journal/peer-packets.md. Owned
 * by the replica thread.
 */
final class Redundancy {
  /** The delays of the repeats, most useful first. The shortest means the next heartbeat. */
  private static final long[] RANDOM_LOSS_DELAYS_NANOS = {1, 5 * MILLISECOND};

  private static final long[] BURST_LOSS_DELAYS_NANOS = {6 * MILLISECOND, 24 * MILLISECOND, 1};

  /** Independent loss of a few percent almost never removes this many consecutive segments. */
  private static final int MIN_BURST_SEGMENTS = 4;

  /** Reports of gaps that are closer together than this belong to one burst. */
  private static final long MIN_BURST_SPACING_NANOS = 20 * MILLISECOND;

  /**
   * Copies save one round trip per burst, and take four times the packets. They are sent while
   * those round trips exceed this share of the time by {@link #BURST_STALL_THRESHOLD_NANOS}.
   */
  private static final double TOLERATED_BURST_STALL_SHARE = 0.005;

  private static final long BURST_STALL_THRESHOLD_NANOS = 100 * MILLISECOND;

  /** Copies end at most 10 s after the last burst. */
  private static final long MAX_BURST_STALL_NANOS = 150 * MILLISECOND;

  /** A single burst is usually a freeze or a cut, and the peer needs its CPU to recover. */
  private static final long MAX_STALL_NANOS_PER_BURST = 80 * MILLISECOND;

  /**
   * The share of time for which a stream may stall behind a retransmission. While a voter is down
   * or slow, every stall delays the receiver's reads.
   */
  private static final double MAX_STALL_SHARE = 0.0001;

  /** Copies never take a link past this rate, since they cost the replica threads time. */
  private static final double MAX_BYTES_PER_SECOND = 64e6;

  /** The same for a receiver without reads, which needs throughput more than low delay. */
  private static final double MAX_BYTES_PER_SECOND_WITHOUT_READS = 16e6;

  private static final double USABLE_CAPACITY_SHARE = 0.95;
  private static final long MIN_CAPACITY_MEMORY_NANOS = SECOND;
  private static final long MAX_CAPACITY_MEMORY_NANOS = 60 * SECOND;

  private final FeatureLevel featureLevel;
  private long[] delaysNanos = RANDOM_LOSS_DELAYS_NANOS;
  private int repeatCount = 1;
  private boolean usesParity;
  private int parityGroupSize;
  private long lastGapNanos = Times.DISTANT_PAST;
  private long burstNanos = Times.DISTANT_PAST;

  /** The stall time beyond the tolerated share, as of {@link #burstNanos}. */
  private long burstStallNanos;

  private double capacityBytesPerSecond;
  private long capacityMemoryNanos = MIN_CAPACITY_MEMORY_NANOS;
  private long capacityExpiryNanos = Times.DISTANT_PAST;

  Redundancy(FeatureLevel featureLevel) {
    this.featureLevel = featureLevel;
  }

  /**
   * Returns how many segments share a {@link WindowParity}, or 0 if none is sent. With that parity,
   * only retransmissions are repeated.
   */
  int getParityGroupSize() {
    return parityGroupSize;
  }

  int getRepeatCount() {
    return repeatCount;
  }

  /** Returns whether a repeat is the {@link SegmentParity} instead of a copy. */
  boolean usesParity() {
    return usesParity;
  }

  long getRepeatDelayNanos(int repeatIndex) {
    return delaysNanos[repeatIndex];
  }

  /** Records that the peer lacks {@code segmentCount} consecutive segments. */
  void recordGap(long segmentCount, long roundTripNanos, long nowNanos) {
    if (segmentCount < MIN_BURST_SEGMENTS) {
      return;
    }
    long spacingNanos = nowNanos - lastGapNanos;
    lastGapNanos = nowNanos;
    if (spacingNanos >= MIN_BURST_SPACING_NANOS) {
      burstStallNanos =
          Math.min(
              MAX_BURST_STALL_NANOS,
              computeBurstStallNanos(nowNanos)
                  + Math.min(MAX_STALL_NANOS_PER_BURST, roundTripNanos));
      burstNanos = nowNanos;
    }
  }

  /**
   * Records that the recent bursts came from a full queue, which copies would only fill further.
   */
  void discardBursts() {
    burstStallNanos = 0;
  }

  private long computeBurstStallNanos(long nowNanos) {
    return Math.max(
        0, burstStallNanos - (long) (TOLERATED_BURST_STALL_SHARE * (nowNanos - burstNanos)));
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

  /** Returns the rate, copies included, above which no copy is added. */
  double getMaxBytesPerSecond(boolean receiverHasReads, long nowNanos) {
    double maxRate = receiverHasReads ? MAX_BYTES_PER_SECOND : MAX_BYTES_PER_SECOND_WITHOUT_READS;
    return nowNanos < capacityExpiryNanos
        ? Math.min(maxRate, USABLE_CAPACITY_SHARE * capacityBytesPerSecond)
        : maxRate;
  }

  /** {@code maxCopyCount} counts the first transmission too. */
  void chooseRepeats(
      double averageLoss, double segmentsPerRoundTrip, double maxCopyCount, long nowNanos) {
    boolean bursty = computeBurstStallNanos(nowNanos) >= BURST_STALL_THRESHOLD_NANOS;
    delaysNanos = bursty ? BURST_LOSS_DELAYS_NANOS : RANDOM_LOSS_DELAYS_NANOS;
    int maxRepeatCount = (int) Math.min(delaysNanos.length, maxCopyCount - 1);
    double loss = Math.max(0, averageLoss);
    double stallShare = loss * segmentsPerRoundTrip;
    parityGroupSize =
        bursty || stallShare <= MAX_STALL_SHARE || !featureLevel.isAtLeast(FeatureLevel.RELEASE_0_3)
            ? 0
            : chooseParityGroupSize(loss, segmentsPerRoundTrip, maxCopyCount);
    // A parity is as long as the longest of its segments, so a copy is cheaper where it suffices.
    usesParity = stallShare * loss > MAX_STALL_SHARE;
    // Two more parities must fail, each by its own loss or that of a later segment in it.
    double repeatFailure = usesParity ? loss * (2 * loss) * (2 * loss) : loss;
    repeatCount = 0;
    while (repeatCount < maxRepeatCount && (bursty || stallShare > MAX_STALL_SHARE)) {
      stallShare *= repeatFailure;
      repeatCount++;
    }
  }

  /** Returns 0 if no group of two or more segments is safe enough, or if its parity has no room. */
  private static int chooseParityGroupSize(
      double loss, double segmentsPerRoundTrip, double maxCopyCount) {
    for (int size = ParityWindow.MAX_GROUP_SIZE;
        size > 1 && 1 + 1.0 / size <= maxCopyCount;
        size--) {
      // A stall takes four losses among a group and its three parities. The factor 2 covers five
      // losses among two groups.
      double patternCount = size * (size + 1) * (size + 2) * (size + 3) / 24.0;
      double stallProbability = 2 * patternCount * StrictMath.pow(loss, 4);
      if (stallProbability * segmentsPerRoundTrip / size <= MAX_STALL_SHARE) {
        return size;
      }
    }
    return 0;
  }
}
