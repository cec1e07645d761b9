package dev.currant.bench.mix;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** Poisson arrivals within the active periods of a traffic entry. One generator thread owns it. */
final class ArrivalProcess {
  private final Traffic.Timing timing;
  private final Timeline timeline;
  private final double ratePerSecond;
  private final SplittableRandom random;
  private final LongConsumer action;

  /** The time that the arrivals so far would take at the full rate and without gaps. */
  private double fullRateSeconds;

  private long nextArrivalNanos;

  /** Creates a process that passes each arrival's scheduled time to {@code action}. */
  ArrivalProcess(
      Traffic.Timing timing,
      Timeline timeline,
      double ratePerSecond,
      SplittableRandom random,
      LongConsumer action) {
    this.timing = timing;
    this.timeline = timeline;
    this.ratePerSecond = ratePerSecond;
    this.random = random;
    this.action = action;
    drawNextArrival();
  }

  /** Returns {@link Long#MAX_VALUE} after the last arrival. */
  long getNextArrivalNanos() {
    return nextArrivalNanos;
  }

  void runNextArrival() {
    action.accept(nextArrivalNanos);
    drawNextArrival();
  }

  private void drawNextArrival() {
    fullRateSeconds += random.nextExponential() / ratePerSecond;
    double activeSeconds =
        2 * fullRateSeconds < timing.rampSeconds()
            ? Math.sqrt(2 * fullRateSeconds * timing.rampSeconds())
            : fullRateSeconds + timing.rampSeconds() / 2;
    double seconds =
        timing.startSeconds()
            + activeSeconds
            + Math.floor(activeSeconds / timing.burstSeconds()) * timing.gapSeconds();
    nextArrivalNanos =
        seconds < timing.endSeconds()
            ? timeline.originNanos() + Timeline.convertToNanos(seconds)
            : Long.MAX_VALUE;
  }
}
