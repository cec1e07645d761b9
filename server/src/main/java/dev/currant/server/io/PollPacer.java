package dev.currant.server.io;

/**
 * Makes an I/O thread poll at a fixed interval instead of waking for each packet, since a wake-up
 * costs more than a command. Clients that wait for each reply would then send fewer commands, so
 * pacing stops as soon as the command rate falls below that of the last unpaced tick. Owned by the
 * I/O thread. See journal/poll-pacing.md.
 */
final class PollPacer {
  /** Below this, pacing saves under 0.07 cores, and adds 1.2 ms to the p99 of reads. */
  private static final double MIN_POLLS_PER_INTERVAL = 5;

  private static final double MIN_RATE_RATIO = 0.85;

  /** How far the commands may lag behind the minimum rate, which covers random arrivals. */
  private static final long MAX_LAG_NANOS = 4_000_000;

  private static final int MAX_PACED_TICK_COUNT = 32;
  private static final int MAX_BACKOFF_TICK_COUNT = 64;

  /** A poll that took longer has probably blocked, so no input waited for it. */
  private static final long MAX_NONBLOCKING_POLL_NANOS = 50_000;

  private final long intervalNanos;
  private boolean paced;
  private boolean hasUnfinishedTransfer;
  private double minCommandsPerNano;
  private long lastPollNanos;
  private long pollStartNanos;
  private long gapNanos = -1;
  private int backoffTickCount = 1;

  // A period is a run of paced ticks, or one unpaced tick.
  private long periodStartNanos;
  private long commandCount;
  private long pollCount;
  private int remainingTickCount;

  /** An {@code intervalNanos} of 0 disables pacing. */
  PollPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.periodStartNanos = nowNanos;
  }

  void countCommands(int count) {
    commandCount += count;
  }

  /** Lets the next poll follow at once, because a socket has more bytes to transfer. */
  void skipNextSleep() {
    hasUnfinishedTransfer = true;
  }

  void observePollStart(long nowNanos) {
    pollStartNanos = nowNanos;
  }

  boolean hasPolled() {
    return gapNanos >= 0;
  }

  long getLastPollNanos() {
    return lastPollNanos;
  }

  /** Returns the time between the last two polls, in which the last one's input arrived, or 0. */
  long getGapNanos() {
    return gapNanos;
  }

  /** Records that a poll returned at {@code nowNanos}. */
  void observePoll(long nowNanos) {
    long outsideNanos = pollStartNanos - lastPollNanos;
    boolean hasBlocked =
        nowNanos - pollStartNanos > Math.max(MAX_NONBLOCKING_POLL_NANOS, outsideNanos / 4);
    gapNanos = hasBlocked || !hasPolled() ? 0 : nowNanos - lastPollNanos;
    lastPollNanos = nowNanos;
    pollCount++;
  }

  /** Returns for how long to sleep before the next poll; 0 for no sleep. */
  long takeSleepNanos(long nowNanos) {
    if (paced
        && commandCount < minCommandsPerNano * (nowNanos - periodStartNanos - MAX_LAG_NANOS)) {
      backoffTickCount = Math.min(2 * backoffTickCount, MAX_BACKOFF_TICK_COUNT);
      startPeriod(false, backoffTickCount, nowNanos);
    }
    long busyNanos = nowNanos - lastPollNanos;
    // A thread that is busy for half of the interval needs its capacity.
    boolean sleeps = paced && !hasUnfinishedTransfer && busyNanos < intervalNanos / 2;
    hasUnfinishedTransfer = false;
    return sleeps ? intervalNanos - busyNanos : 0;
  }

  void observeTick(long nowNanos) {
    remainingTickCount--;
    if (!paced) {
      double elapsedNanos = Math.max(1, nowNanos - periodStartNanos);
      minCommandsPerNano = MIN_RATE_RATIO * commandCount / elapsedNanos;
      boolean startsPacing =
          remainingTickCount <= 0
              && Math.min(pollCount, commandCount) * (intervalNanos / elapsedNanos)
                  >= MIN_POLLS_PER_INTERVAL;
      startPeriod(
          startsPacing,
          startsPacing ? MAX_PACED_TICK_COUNT : Math.max(0, remainingTickCount),
          nowNanos);
    } else if (remainingTickCount == 0) {
      backoffTickCount = 1;
      startPeriod(false, 1, nowNanos);
    }
  }

  private void startPeriod(boolean nowPaced, int tickCount, long nowNanos) {
    paced = nowPaced;
    remainingTickCount = tickCount;
    periodStartNanos = nowNanos;
    commandCount = 0;
    pollCount = 0;
  }
}
