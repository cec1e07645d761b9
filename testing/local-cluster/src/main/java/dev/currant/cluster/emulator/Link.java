package dev.currant.cluster.emulator;

import dev.currant.cluster.link.LinkSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One direction of the link between two regions, shared by all flows on it. Thread-safe. */
final class Link {
  /** Returned by {@link #reserveTransmission} for a packet that the queue has no room for. */
  static final long DROPPED = Long.MIN_VALUE;

  private static final double NANOS_PER_MILLI = 1e6;
  private static final double NANOS_PER_BYTE_AT_ONE_MBIT = 8_000;

  private volatile LinkSettings settings;
  private volatile long restoredAtNanos;

  /** When the last reserved packet will have left the queue. Guarded by this. */
  private long idleAtNanos;

  /** Guarded by this. */
  private final List<Runnable> restoreListeners = new ArrayList<>();

  Link(LinkSettings settings, long nowNanos) {
    this.settings = settings;
    this.restoredAtNanos = nowNanos;
    this.idleAtNanos = nowNanos;
  }

  LinkSettings getSettings() {
    return settings;
  }

  synchronized void changeSettings(LinkSettings newSettings, long nowNanos) {
    if (settings.cut() && !newSettings.cut()) {
      restoredAtNanos = nowNanos;
    }
    if (settings.bandwidthMbit() != newSettings.bandwidthMbit()) {
      idleAtNanos = nowNanos;
    }
    settings = newSettings;
    if (!newSettings.cut()) {
      restoreListeners.forEach(Runnable::run);
      restoreListeners.clear();
    }
  }

  boolean isCut() {
    return settings.cut();
  }

  /** Runs {@code listener} once, on any thread, when the link is not cut. It must not block. */
  synchronized void runWhenRestored(Runnable listener) {
    if (settings.cut()) {
      restoreListeners.add(listener);
    } else {
      listener.run();
    }
  }

  /** Returns the earliest arrival of anything that the last cut held back. */
  long getEarliestArrivalNanos() {
    return restoredAtNanos + getDelayNanos();
  }

  /** Returns the one-way delay without jitter. */
  long getDelayNanos() {
    return (long) (settings.rttMs() / 2 * NANOS_PER_MILLI);
  }

  long sampleDelayNanos(RandomGenerator random) {
    return getDelayNanos()
        + (long) (random.nextDouble() * settings.jitterMs() / 2 * NANOS_PER_MILLI);
  }

  /** Returns how many bytes the link transmits in {@code durationNanos}. */
  int computeCapacityBytes(long durationNanos) {
    double bandwidthMbit = settings.bandwidthMbit();
    return bandwidthMbit == 0
        ? Integer.MAX_VALUE
        : (int) (durationNanos * bandwidthMbit / NANOS_PER_BYTE_AT_ONE_MBIT);
  }

  /**
   * Queues {@code wireBytes} behind the bandwidth cap. Returns when their last byte leaves, or
   * {@link #DROPPED} if their first would wait longer than {@code maxWaitNanos}.
   */
  long reserveTransmission(int wireBytes, long nowNanos, long maxWaitNanos) {
    double bandwidthMbit = settings.bandwidthMbit();
    if (bandwidthMbit == 0) {
      return nowNanos;
    }
    synchronized (this) {
      long waitNanos = Math.max(0, idleAtNanos - nowNanos);
      if (waitNanos > maxWaitNanos) {
        return DROPPED;
      }
      idleAtNanos =
          nowNanos + waitNanos + (long) (wireBytes * NANOS_PER_BYTE_AT_ONE_MBIT / bandwidthMbit);
      return idleAtNanos;
    }
  }
}
