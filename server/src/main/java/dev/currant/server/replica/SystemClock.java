package dev.currant.server.replica;

import dev.currant.core.spi.Clock;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The machine's clocks. Monotonic time starts at zero, which keeps its magnitude small. */
public final class SystemClock implements Clock {
  private final long originNanos = System.nanoTime();

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long getWallNanos() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
  }
}
