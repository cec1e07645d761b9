package dev.currant.simulation.scenario;

/** The faults that a run can inject. Each lasts for the duration of its {@link Fault}. */
public enum FaultKind {
  /** The process is killed. Its disk keeps the proof of completeness. */
  CRASH,
  /** The replica is stopped in an orderly way. */
  SHUTDOWN,
  /** The machine loses power, the proof of completeness and its monotonic clock's origin. */
  REBOOT,
  /** Every machine loses power. */
  POWER_LOSS,
  /** The node returns with an empty disk. */
  EMPTY_DISK,
  /** The node returns with a backup that was taken {@code magnitude} nanoseconds earlier. */
  OLD_DISK,
  /** A flush fails. The process runs on for the duration, and then restarts. */
  FAILED_FLUSH,
  /** Every flush takes {@code magnitude} nanoseconds longer. */
  THROTTLED_DISK,
  /** The row store is backlogged and fails loads. */
  OVERLOADED_ROW_STORE,
  /** All threads pause, one of them inside a task. */
  FREEZE,
  /**
   * As {@link #FREEZE}, and the machine's clocks stop meanwhile. {@link
   * Scenario#stopsEveryClockInSuspend} decides whether the kernel accounts for that time.
   */
  FREEZE_WITH_STOPPED_CLOCK,
  REPLICA_THREAD_PAUSE,
  /**
   * The replica thread stalls between two steps of its polls, each time for up to {@code magnitude}
   * nanoseconds.
   */
  REPLICA_THREAD_STALLS,
  READER_THREAD_PAUSE,
  /** The wall clock steps by {@code magnitude} nanoseconds, and back at the end. */
  WALL_CLOCK_STEP,
  /** The link from the node to the peer drops everything. */
  ONE_WAY_CUT,
  /** Both links between the node and the peer drop everything. */
  LINK_CUT,
  /** The nodes in the bit mask {@code magnitude} are cut off from the others. */
  PARTITION,
  /** Both links between the node and the peer lose {@code magnitude} packets per thousand. */
  HEAVY_LOSS,
  /** Both links between the node and the peer take {@code magnitude} nanoseconds longer. */
  SLOW_LINK,
  /** Only the link from the node to the peer takes {@code magnitude} nanoseconds longer. */
  ONE_WAY_SLOW_LINK,
  /**
   * NTP makes the wall clock run {@code magnitude} ppm faster, to correct a skew without a step.
   */
  CLOCK_SLEW,
  /**
   * The node is a read replica, and the peer's list lacks it, as before its addition or after its
   * removal.
   */
  UNLISTED_READ_REPLICA;

  /** Returns whether the fault changes the links between its node and its peer. */
  boolean isLinkFault() {
    return switch (this) {
      case ONE_WAY_CUT, LINK_CUT, HEAVY_LOSS, SLOW_LINK, ONE_WAY_SLOW_LINK -> true;
      default -> false;
    };
  }
}
