package dev.currant.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimerWheelTest {
  private static final class RecordingTimer extends TimerWheel.Timer {
    final long expectedNanos;
    final List<Long> delays = new ArrayList<>();

    RecordingTimer(long expectedNanos) {
      this.expectedNanos = expectedNanos;
    }

    @Override
    public void handleTimer(long nowNanos) {
      delays.add(nowNanos - expectedNanos);
    }
  }

  @Test
  void firesEachTimerOnceNeverEarlyAndWithinOneTick() throws Exception {
    Random random = new Random(1);
    TimerWheel wheel = new TimerWheel(0);
    List<RecordingTimer> timers = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      RecordingTimer timer = new RecordingTimer(random.nextLong(5_000_000_000L));
      wheel.scheduleTimer(timer, timer.expectedNanos + 1_000_000_000);
      wheel.advanceTimer(timer, timer.expectedNanos);
      wheel.advanceTimer(timer, timer.expectedNanos + 1_000_000);
      timers.add(timer);
    }
    List<RecordingTimer> cancelled = timers.subList(0, 1000);
    cancelled.forEach(wheel::cancelTimer);
    while (wheel.getNextExpiryNanos() < 8_000_000_000L) {
      wheel.expireTimers(wheel.getNextExpiryNanos());
    }
    assertThat(cancelled).allMatch(timer -> timer.delays.isEmpty());
    for (RecordingTimer timer : timers.subList(1000, 5000)) {
      assertThat(timer.delays).hasSize(1).allMatch(delay -> delay >= 0 && delay <= 1 << 18);
    }
  }

  @Test
  void firesAfterPauseLongerThanOneRevolution() throws Exception {
    TimerWheel wheel = new TimerWheel(0);
    RecordingTimer timer = new RecordingTimer(5_000_000);
    wheel.scheduleTimer(timer, timer.expectedNanos);
    wheel.expireTimers(8_000_000_000L);
    assertThat(timer.delays).hasSize(1);
  }
}
