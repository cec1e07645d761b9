package dev.currant.core.spi;

/** The clocks of Linux's {@code clock_gettime}, in nanoseconds. Thread-safe. */
public interface KernelClocks {
  /** {@code CLOCK_MONOTONIC_RAW}: the oscillator. NTP never adjusts it. It stops in a suspend. */
  long readRawNanos();

  /** {@code CLOCK_MONOTONIC}, or {@code System.nanoTime}. NTP slews it. It stops in a suspend. */
  long readSlewedNanos();

  /** {@code CLOCK_BOOTTIME}: {@link #readSlewedNanos} plus the length of all suspends. */
  long readBootNanos();

  /** {@code CLOCK_REALTIME}. */
  long readWallNanos();

  /** {@code CLOCK_REALTIME_COARSE}: the wall time of the last timer tick, step or resume. */
  long readCoarseWallNanos();
}
