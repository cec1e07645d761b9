package dev.currant.simulation.load;

import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.EventQueue;
import java.util.random.RandomGenerator;

/** Decides the time, key and region of each request of a {@link Flow}. */
public record LoadGenerator(EventQueue events, RandomGenerator random, int regionCount) {
  /** Sends one request. */
  public interface Sender {
    void sendRequest(int keyIndex, int regionIndex);
  }

  public void scheduleFlow(Flow flow, Sender sender) {
    scheduleArrivals(
        flow.startNanos,
        flow.endNanos,
        flow.requestsPerSecond,
        () ->
            sender.sendRequest(
                flow.keyIndexes.getAsInt(),
                random.nextInt(Math.min(regionCount, flow.regionCount))));
  }

  /** Call this when a write of {@code flow} is acknowledged. */
  public void maybeScheduleFollower(Flow flow, Runnable follower) {
    if (flow.isFollowedAt.test(events.getNowNanos())) {
      events.scheduleAfter(flow.followerDelayNanos, follower);
    }
  }

  /** Schedules {@code action} at each arrival of a Poisson process between the two times. */
  public void scheduleArrivals(
      long startNanos, long endNanos, double ratePerSecond, Runnable action) {
    double arrivalNanos = startNanos + random.nextExponential() * Durations.SECOND / ratePerSecond;
    if (arrivalNanos < endNanos) {
      events.scheduleAt(
          (long) arrivalNanos,
          () -> {
            action.run();
            scheduleArrivals((long) arrivalNanos, endNanos, ratePerSecond, action);
          });
    }
  }
}
