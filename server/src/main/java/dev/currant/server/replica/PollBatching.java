package dev.currant.server.replica;

import java.util.function.BooleanSupplier;

/**
 * Decides when the replica thread sleeps from one heartbeat to the next, instead of waking for each
 * packet, write and flush. A wake-up costs more than the work that it finds, which matters while
 * client requests wait for the CPU. Owned by the replica thread. See journal/saturation.md.
 */
final class PollBatching {
  /** Above this, wake-ups are amortised anyway, and a sleep could overflow the socket's buffer. */
  static final int MAX_PACKETS_PER_INTERVAL = 16;

  /** Clock offsets need a packet that is timed on arrival in each 25 heartbeats. */
  static final int MAX_CONSECUTIVE_SLEEPS = 11;

  private final long heartbeatNanos;
  private final BooleanSupplier saturationSignal;
  private int packetCount;
  private int sleepCount;
  private boolean active;

  PollBatching(long heartbeatNanos, BooleanSupplier saturationSignal) {
    this.heartbeatNanos = heartbeatNanos;
    this.saturationSignal = saturationSignal;
  }

  void countPacket() {
    packetCount++;
  }

  /** Returns the state at the last {@link #takeSleepNanos}; an interval without sleep keeps it. */
  boolean isActive() {
    return active;
  }

  /** Returns for how long to sleep from the start of a poll that sent packets; 0 for no sleep. */
  long takeSleepNanos() {
    active = packetCount <= MAX_PACKETS_PER_INTERVAL && saturationSignal.getAsBoolean();
    packetCount = 0;
    sleepCount = active && sleepCount < MAX_CONSECUTIVE_SLEEPS ? sleepCount + 1 : 0;
    return sleepCount > 0 ? heartbeatNanos : 0;
  }
}
