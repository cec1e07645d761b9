package dev.currant.simulation.runtime;

import dev.currant.core.spi.Clock;

/**
 * The clocks of one machine. The monotonic clock has its own origin, drifts, and can stop. The wall
 * clock is true time plus a skew that can step. A slew changes the rate of both, as NTP does on
 * Linux.
 */
public final class MachineClock implements Clock {
  /** The Unix time at which every run starts. */
  public static final long EPOCH_NANOS = 1_800_000_000L * Durations.SECOND;

  private static final double MAX_DRIFT = 50e-6;
  private static final long MAX_ORIGIN_NANOS = 1L << 58;

  private final SimulationContext context;
  private final double drift;
  private long monotonicOriginNanos;
  private long wallSkewNanos;
  private long earlierStoppedNanos;
  private long stopStartNanos;
  private long stopEndNanos;
  private boolean stopsWallClock;
  private long slewPpm;
  private long slewStartNanos;
  private long earlierSlewedNanos;

  public MachineClock(SimulationContext context, long wallSkewNanos) {
    this.context = context;
    this.drift = context.random().nextDouble(-MAX_DRIFT, MAX_DRIFT);
    this.wallSkewNanos = wallSkewNanos;
    resetMonotonicOrigin();
  }

  /** Gives the monotonic clock an unrelated origin, as a reboot does. */
  public void resetMonotonicOrigin() {
    long maxOriginNanos = context.drawBoolean(0.5) ? MAX_ORIGIN_NANOS : 10 * Durations.SECOND;
    monotonicOriginNanos = context.random().nextLong(-maxOriginNanos, maxOriginNanos);
  }

  @Override
  public long getMonotonicNanos() {
    long runningNanos = getRunningNanos();
    return monotonicOriginNanos + runningNanos + (long) (runningNanos * drift) + getSlewedNanos();
  }

  @Override
  public long getWallNanos() {
    return EPOCH_NANOS
        + context.getNowNanos()
        + wallSkewNanos
        + getSlewedNanos()
        - (stopsWallClock ? getStoppedNanos() : 0);
  }

  /** Returns a true time at which the monotonic clock has reached {@code monotonicNanos}. */
  public long convertToTrueNanos(long monotonicNanos) {
    long remainingNanos = Math.clamp(monotonicNanos - getMonotonicNanos(), 0, MAX_ORIGIN_NANOS);
    return context.getNowNanos() + (long) (remainingNanos / (1 + drift + slewPpm / 1e6)) + 2;
  }

  public void stepWallClock(long stepNanos) {
    wallSkewNanos += stepNanos;
  }

  /** Makes both clocks run {@code changePpm} faster than before. */
  public void changeSlew(long changePpm) {
    earlierSlewedNanos = getSlewedNanos();
    slewStartNanos = getRunningNanos();
    slewPpm += changePpm;
  }

  /** Stops the monotonic clock, and optionally the wall clock, from now until {@code endNanos}. */
  public void stopClocksUntil(long endNanos, boolean includesWallClock) {
    earlierStoppedNanos += getStoppedNanos();
    wallSkewNanos -= stopsWallClock ? getStoppedNanos() : 0;
    stopStartNanos = context.getNowNanos();
    stopEndNanos = Math.max(stopEndNanos, Math.max(endNanos, stopStartNanos));
    stopsWallClock = includesWallClock;
  }

  public long getStopEndNanos() {
    return stopEndNanos;
  }

  private long getRunningNanos() {
    return context.getNowNanos() - earlierStoppedNanos - getStoppedNanos();
  }

  private long getSlewedNanos() {
    return earlierSlewedNanos + (getRunningNanos() - slewStartNanos) * slewPpm / 1_000_000;
  }

  private long getStoppedNanos() {
    return Math.min(context.getNowNanos(), stopEndNanos) - stopStartNanos;
  }
}
