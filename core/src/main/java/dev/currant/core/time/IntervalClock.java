package dev.currant.core.time;

import dev.currant.core.spi.Clock;
import dev.currant.core.spi.KernelClocks;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Combines the kernel's clocks into a monotonic time that neither NTP nor a suspend distorts: the
 * raw oscillator time plus the time spent suspended. Linux has no such clock of its own.
 *
 * <p>The suspended time is boot time minus slewed time, which costs three more readings. It changes
 * only at a resume, and a resume also updates the coarse wall clock, which is cheap to read. So it
 * is measured again only when that clock has changed, about once per timer tick.
 *
 * <p>A pause that the hypervisor hides from the kernel stops this clock too. See {@link PeerClock}.
 */
public final class IntervalClock implements Clock {
  /** A slower measurement of the suspended time was preempted, and is repeated. */
  private static final long MAX_MEASUREMENT_NANOS = 50_000;

  private final KernelClocks kernel;
  private final AtomicLong suspendedNanos = new AtomicLong(Long.MIN_VALUE);
  private final long originNanos;

  /** {@link #suspendedNanos} includes every suspend before this coarse wall time was read. */
  private volatile long measuredCoarseNanos = Long.MIN_VALUE;

  /** Monotonic time starts at {@code initialNanos}. */
  public IntervalClock(KernelClocks kernel, long initialNanos) {
    this.kernel = kernel;
    this.originNanos = readUptimeNanos() - initialNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return readUptimeNanos() - originNanos;
  }

  @Override
  public long getWallNanos() {
    return kernel.readWallNanos();
  }

  private long readUptimeNanos() {
    long rawNanos = kernel.readRawNanos();
    long coarseNanos = kernel.readCoarseWallNanos();
    if (coarseNanos != measuredCoarseNanos) {
      // Each measurement is a lower bound, so their maximum keeps the clock monotonic.
      suspendedNanos.accumulateAndGet(measureSuspendedNanos(), Math::max);
      measuredCoarseNanos = coarseNanos;
    }
    return rawNanos + suspendedNanos.get();
  }

  /** Returns the suspended time, less at most {@link #MAX_MEASUREMENT_NANOS}. */
  private long measureSuspendedNanos() {
    while (true) {
      long startNanos = kernel.readSlewedNanos();
      long bootNanos = kernel.readBootNanos();
      long endNanos = kernel.readSlewedNanos();
      if (endNanos - startNanos <= MAX_MEASUREMENT_NANOS) {
        return bootNanos - endNanos;
      }
    }
  }
}
