package dev.currant.bench.load;

import dev.currant.bench.Timeline;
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

  /** The time since the start, without the gaps between bursts. */
  private double activeSeconds;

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
    activeSeconds += random.nextExponential() / ratePerSecond;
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
