package dev.currant.server.replica;

import dev.currant.core.spi.Clock;
import dev.currant.core.time.IntervalClock;

/** The machine's clocks. Monotonic time starts at zero, which keeps its magnitude small. */
public final class SystemClock implements Clock {
  private final IntervalClock clock = new IntervalClock(new LinuxClocks(), /* initialNanos= */ 0);

  @Override
  public long getMonotonicNanos() {
    return clock.getMonotonicNanos();
  }

  @Override
  public long getWallNanos() {
    return clock.getWallNanos();
  }
}
