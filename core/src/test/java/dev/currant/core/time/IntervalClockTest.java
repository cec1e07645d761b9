package dev.currant.core.time;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.KernelClocks;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IntervalClockTest {
  private static final long MAX_ERROR_NANOS = 50_000;

  private final FakeKernel kernel = new FakeKernel();
  private final IntervalClock clock = new IntervalClock(kernel, /* initialNanos= */ 0);

  @Test
  void followsTrueTimeThroughSlewsSuspendsAndPreemptions() {
    kernel.injectsFaults = true;
    long previousNanos = 0;
    for (int readingIndex = 0; readingIndex < 20_000; readingIndex++) {
      long earliestNanos = Math.max(previousNanos, kernel.getTrueNanos() - MAX_ERROR_NANOS);
      previousNanos = clock.getMonotonicNanos();
      assertThat(previousNanos).isBetween(earliestNanos, kernel.getTrueNanos() + MAX_ERROR_NANOS);
    }
  }

  @Test
  void measuresTheSuspendedTimeOncePerTick() {
    while (kernel.rawNanos < 10 * FakeKernel.TICK_NANOS) {
      clock.getMonotonicNanos();
    }
    assertThat(kernel.bootReadingCount).isEqualTo(11);
  }

  /** Always slews. A suspend, a preemption or a wall clock step can precede any reading. */
  private static final class FakeKernel implements KernelClocks {
    static final long TICK_NANOS = MILLISECOND;

    final SplittableRandom random = new SplittableRandom(1);
    boolean injectsFaults;
    long rawNanos;
    long suspendedNanos;
    long wallSkewNanos;
    int bootReadingCount;

    long getTrueNanos() {
      return rawNanos + suspendedNanos;
    }

    @Override
    public long readRawNanos() {
      switch (injectsFaults ? random.nextInt(20) : -1) {
        case 0 -> suspendedNanos += random.nextLong(SECOND);
        case 1 -> rawNanos += random.nextLong(10 * MILLISECOND);
        case 2 -> wallSkewNanos += random.nextLong(-SECOND, SECOND);
        default -> rawNanos += 30;
      }
      return rawNanos;
    }

    @Override
    public long readSlewedNanos() {
      return readRawNanos() + Times.computeMaxSlew(rawNanos);
    }

    @Override
    public long readBootNanos() {
      bootReadingCount++;
      return readSlewedNanos() + suspendedNanos;
    }

    @Override
    public long readWallNanos() {
      return readSlewedNanos() + suspendedNanos + wallSkewNanos;
    }

    @Override
    public long readCoarseWallNanos() {
      return readSlewedNanos() / TICK_NANOS * TICK_NANOS + suspendedNanos + wallSkewNanos;
    }
  }
}
