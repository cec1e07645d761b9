package dev.currant.simulation.runtime;

import dev.currant.core.spi.Clock;
import dev.currant.core.spi.KernelClocks;
import dev.currant.core.time.IntervalClock;

/**
 * The kernel clocks of one machine, and the node's real {@link IntervalClock} on top of them.
 *
 * <p>The raw clock drifts as an undisciplined oscillator does. The wall clock is true time plus a
 * skew that can step. A slew changes the rate of every clock but the raw one, as NTP does on Linux.
 * Clients measure intervals with {@link #readSlewedNanos}, which is {@code System.nanoTime}.
 */
public final class MachineClock implements Clock, KernelClocks {
  /** The Unix time at which every run starts. */
  public static final long EPOCH_NANOS = 1_800_000_000L * Durations.SECOND;

  private static final double MAX_RAW_DRIFT = 250e-6;

  /** The share of the oscillator's drift that NTP leaves in the slewed clock. */
  private static final double DISCIPLINED_DRIFT_SHARE = 0.2;

  private static final long TICK_NANOS = 4 * Durations.MILLISECOND;
  private static final long MAX_ORIGIN_NANOS = 1L << 58;

  private final SimulationContext context;

  /** Stops in a suspend. */
  private final StoppableTime runningTime;

  /** Stops only if the kernel is unaware of the suspend. */
  private final StoppableTime bootTime;

  private final StoppableTime wallTime;
  private final double disciplinedDrift;
  private double drift;
  private long rawOriginNanos;
  private long wallSkewNanos;
  private IntervalClock intervalClock;

  // Extremes of the run so far. A skew here includes slews and stops.
  private long highestWallNanos = Long.MIN_VALUE;
  private long highestSkewNanos = Long.MIN_VALUE;
  private long lowestSkewNanos = Long.MAX_VALUE;

  public MachineClock(SimulationContext context, long wallSkewNanos) {
    this.context = context;
    this.runningTime = new StoppableTime(context);
    this.bootTime = new StoppableTime(context);
    this.wallTime = new StoppableTime(context);
    this.drift = context.random().nextDouble(-MAX_RAW_DRIFT, MAX_RAW_DRIFT);
    this.disciplinedDrift = drift * DISCIPLINED_DRIFT_SHARE;
    this.wallSkewNanos = wallSkewNanos;
    this.intervalClock = createIntervalClock();
  }

  /** Gives the monotonic clock an unrelated origin, as a reboot does. */
  public void resetMonotonicOrigin() {
    intervalClock = createIntervalClock();
  }

  private IntervalClock createIntervalClock() {
    long maxOriginNanos = context.drawBoolean(0.5) ? MAX_ORIGIN_NANOS : 10 * Durations.SECOND;
    return new IntervalClock(this, context.random().nextLong(-maxOriginNanos, maxOriginNanos));
  }

  @Override
  public long getMonotonicNanos() {
    return intervalClock.getMonotonicNanos();
  }

  @Override
  public long getWallNanos() {
    return readWallNanos();
  }

  @Override
  public long readRawNanos() {
    long runningNanos = runningTime.getElapsedNanos();
    return rawOriginNanos + runningNanos + (long) (runningNanos * drift);
  }

  @Override
  public long readSlewedNanos() {
    return runningTime.getSlewedNanos() + (long) (runningTime.getElapsedNanos() * disciplinedDrift);
  }

  @Override
  public long readBootNanos() {
    return readSlewedNanos() + getSuspendedNanos();
  }

  @Override
  public long readWallNanos() {
    return EPOCH_NANOS + wallSkewNanos + wallTime.getSlewedNanos();
  }

  @Override
  public long readCoarseWallNanos() {
    long wallNanos = readWallNanos();
    return wallNanos - (wallNanos - getSuspendedNanos()) % TICK_NANOS;
  }

  private long getSuspendedNanos() {
    return bootTime.getElapsedNanos() - runningTime.getElapsedNanos();
  }

  /** Returns a true time at which the monotonic clock has reached {@code monotonicNanos}. */
  public long convertToTrueNanos(long monotonicNanos) {
    long remainingNanos = Math.clamp(monotonicNanos - getMonotonicNanos(), 0, MAX_ORIGIN_NANOS);
    return context.getNowNanos() + (long) (remainingNanos / (1 + drift)) + 2;
  }

  /** Makes the oscillator run {@code driftPpm} faster than true time from now on. */
  public void setRawDrift(long driftPpm) {
    long rawNanos = readRawNanos();
    drift = driftPpm / 1e6;
    rawOriginNanos += rawNanos - readRawNanos();
  }

  public void stepWallClock(long stepNanos) {
    recordExtremes();
    wallSkewNanos += stepNanos;
  }

  public long getHighestWallNanos() {
    recordExtremes();
    return highestWallNanos;
  }

  /** Returns the most by which the wall clock has led the true time. */
  public long getHighestSkewNanos() {
    recordExtremes();
    return highestSkewNanos;
  }

  public long getLowestSkewNanos() {
    recordExtremes();
    return lowestSkewNanos;
  }

  /** Call it before the wall clock steps or changes its rate. */
  private void recordExtremes() {
    long wallNanos = readWallNanos();
    long skewNanos = wallNanos - EPOCH_NANOS - context.getNowNanos();
    highestWallNanos = Math.max(highestWallNanos, wallNanos);
    highestSkewNanos = Math.max(highestSkewNanos, skewNanos);
    lowestSkewNanos = Math.min(lowestSkewNanos, skewNanos);
  }

  /** Makes every clock but the raw one run {@code changePpm} faster than before. */
  public void changeSlew(long changePpm) {
    recordExtremes();
    runningTime.changeSlew(changePpm);
    wallTime.changeSlew(changePpm);
  }

  /** Suspends the machine until {@code endNanos}. The kernel accounts for the suspended time. */
  public void suspendUntil(long endNanos) {
    runningTime.stopUntil(endNanos);
  }

  /**
   * Stops the clocks until {@code endNanos}, unknown to the kernel, as a hypervisor can. Unless
   * {@code includesWallClock} is set, the wall clock is stepped forward as the machine resumes.
   */
  public void stopClocksUntil(long endNanos, boolean includesWallClock) {
    recordExtremes();
    runningTime.stopUntil(endNanos);
    bootTime.stopUntil(endNanos);
    if (includesWallClock) {
      wallTime.stopUntil(endNanos);
    }
  }

  /** Returns the end of the last suspend or stop. */
  public long getResumeNanos() {
    return runningTime.getStopEndNanos();
  }

  /** Returns the end of the last stop that the monotonic clock has missed, or 0. */
  public long getStopEndNanos() {
    return bootTime.getStopEndNanos();
  }
}
