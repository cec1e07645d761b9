package dev.currant.core.stream;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.time.Times;

/**
 * Sets the send rate and the redundancy of one link from its packet loss. Random loss is answered
 * with redundancy; only loss past {@link #CONGESTION_LOSS} lowers the rate. Owned by the replica
 * thread.
 */
public final class Pacer {
  private static final double MIN_BYTES_PER_SECOND = 1e6;
  private static final double INITIAL_BYTES_PER_SECOND = 64e6;
  private static final double MAX_BYTES_PER_SECOND = 500e6;
  private static final double BURST_SECONDS = 0.003;
  private static final double CONGESTION_LOSS = 0.15;

  /** The loss rate that is assumed until more is measured. */
  private static final double MIN_LOSS = 1e-4;

  /** The share of time for which a stream may stall behind a retransmission. */
  private static final double MAX_STALL_SHARE = 0.002;

  private static final int MAX_COPY_COUNT = 3;

  /** Above this rate the traffic is a bulk load, which needs bandwidth more than low delay. */
  private static final double MAX_REDUNDANT_SEGMENTS_PER_SECOND = 10_000;

  private static final long MIN_PACKETS_PER_INTERVAL = 32;
  private static final double LOSS_MEMORY_PACKETS = 4_000;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double budgetBytes;
  private long lastRefillNanos = Times.DISTANT_PAST;
  private double averageLoss;
  private int copyCount = 2;

  private long intervalStartNanos = Times.DISTANT_PAST;
  private long intervalStartPacketNumber;
  private long intervalStartReceivedCount;
  private long intervalSegmentCount;
  private boolean intervalRateLimited;

  void refillBudget(long nowNanos) {
    double elapsedSeconds = (double) (nowNanos - lastRefillNanos) / SECOND;
    lastRefillNanos = nowNanos;
    budgetBytes =
        Math.min(budgetBytes + elapsedSeconds * bytesPerSecond, BURST_SECONDS * bytesPerSecond);
  }

  /** Takes {@code byteCount} from the budget, or returns false if the budget is spent. */
  boolean trySpend(int byteCount) {
    if (budgetBytes <= 0) {
      intervalRateLimited = true;
      return false;
    }
    budgetBytes -= byteCount;
    return true;
  }

  void countNewSegment() {
    intervalSegmentCount++;
  }

  /** Returns in how many consecutive heartbeats each segment is sent. */
  public int getCopyCount() {
    return copyCount;
  }

  public double getAverageLoss() {
    return averageLoss;
  }

  /** Records the peer's packet counters, and adjusts the link about once per round trip. */
  public void recordDelivery(
      long highestPacketNumber, long receivedCount, long roundTripNanos, long nowNanos) {
    long packetCount = highestPacketNumber - intervalStartPacketNumber;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (packetCount < MIN_PACKETS_PER_INTERVAL
        || elapsedNanos < roundTripNanos + 10 * MILLISECOND) {
      return;
    }
    if (elapsedNanos < SECOND + roundTripNanos) {
      double loss = 1 - (double) (receivedCount - intervalStartReceivedCount) / packetCount;
      double segmentsPerSecond = (double) intervalSegmentCount * SECOND / elapsedNanos;
      double weight = Math.min(1, packetCount / LOSS_MEMORY_PACKETS);
      averageLoss += weight * (Math.clamp(loss, -CONGESTION_LOSS, CONGESTION_LOSS) - averageLoss);
      adjustRate(loss);
      copyCount = chooseCopyCount(segmentsPerSecond, roundTripNanos);
    }
    intervalStartNanos = nowNanos;
    intervalStartPacketNumber = highestPacketNumber;
    intervalStartReceivedCount = receivedCount;
    intervalSegmentCount = 0;
    intervalRateLimited = false;
  }

  private void adjustRate(double loss) {
    if (loss > CONGESTION_LOSS) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, 0.7 * bytesPerSecond);
    } else if (intervalRateLimited) {
      bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, 1.4 * bytesPerSecond);
    } else {
      bytesPerSecond = Math.min(INITIAL_BYTES_PER_SECOND, 1.05 * bytesPerSecond);
    }
  }

  /** Losing every copy of a segment stalls the stream for one round trip. */
  private int chooseCopyCount(double segmentsPerSecond, long roundTripNanos) {
    if (segmentsPerSecond > MAX_REDUNDANT_SEGMENTS_PER_SECOND) {
      return 1;
    }
    double loss = Math.max(MIN_LOSS, averageLoss);
    // A sale can start at any moment, so an idle link is protected as if it were busy.
    double stallShare = loss * Math.max(1_000, segmentsPerSecond) * roundTripNanos / SECOND;
    int count = 1;
    for (; stallShare > MAX_STALL_SHARE && count < MAX_COPY_COUNT; count++) {
      stallShare *= loss;
    }
    return count;
  }
}
