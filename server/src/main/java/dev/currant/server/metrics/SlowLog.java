package dev.currant.server.metrics;

import dev.currant.core.spi.Clock;
import dev.currant.core.time.Times;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The most recent slow commands of a node. Thread-safe. */
public final class SlowLog {
  public static final int MAX_ENTRY_COUNT = 128;

  /** Limits the rate of entries, since in a stall every command is slow. */
  private static final long MIN_FILL_NANOS = 100_000_000;

  /** {@code words} are the command's name, its first keys and its longest wait. */
  public record Entry(
      long id,
      long epochSeconds,
      long durationMicros,
      List<String> words,
      String clientAddress,
      String clientName) {}

  private final long thresholdNanos;
  private final Clock clock;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long nextId;
  private long fillStartNanos;
  private volatile long resumeNanos = Times.DISTANT_PAST;

  public SlowLog(long thresholdNanos, Clock clock) {
    this.clock = clock;
    this.thresholdNanos = thresholdNanos;
  }

  public boolean logsEveryCommand() {
    return thresholdNanos == 0;
  }

  /** Takes no lock. */
  public boolean shouldLog(long durationNanos, long nowNanos) {
    return durationNanos >= thresholdNanos && nowNanos - resumeNanos >= 0;
  }

  public synchronized void addEntry(
      long durationNanos,
      long nowNanos,
      List<String> words,
      String clientAddress,
      String clientName) {
    if (nextId % MAX_ENTRY_COUNT == 0) {
      fillStartNanos = nowNanos;
    } else if (nextId % MAX_ENTRY_COUNT == MAX_ENTRY_COUNT - 1) {
      resumeNanos = fillStartNanos + MIN_FILL_NANOS;
    }
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
    entries.addFirst(
        new Entry(
            nextId++,
            TimeUnit.NANOSECONDS.toSeconds(clock.getWallNanos()),
            TimeUnit.NANOSECONDS.toMicros(durationNanos),
            words,
            clientAddress,
            clientName));
  }

  /** Returns the newest entry first. */
  public synchronized List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  public synchronized void clearEntries() {
    entries.clear();
  }
}
