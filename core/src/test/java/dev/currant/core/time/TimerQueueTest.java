package dev.currant.core.time;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  @Test
  void timeoutsFireAtTheirDueTimeUnlessObsolete() {
    TimerQueue timers = new TimerQueue();
    List<Long> dueTimes = List.of(5 * SECOND, 10 * MILLISECOND, 501 * MILLISECOND);
    List<Long> firingTimes = new ArrayList<>();
    long[] nowNanos = {0};
    for (long dueNanos : dueTimes) {
      timers.scheduleTimeout(dueNanos, 0, () -> false, () -> firingTimes.add(nowNanos[0]));
    }
    timers.scheduleTimeout(2 * SECOND, 0, () -> true, () -> firingTimes.add(nowNanos[0]));
    while (timers.getNextDueNanos() != Times.DISTANT_FUTURE) {
      nowNanos[0] = timers.getNextDueNanos();
      timers.runDueActions(nowNanos[0]);
    }
    assertThat(firingTimes).isEqualTo(dueTimes.stream().sorted().toList());
  }
}
