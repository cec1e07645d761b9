package dev.currant.server.metrics;

import dev.currant.core.api.WaitReason;
import dev.currant.core.spi.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/**
 * The time that sampled reads spent in each stage since the node started, in buckets by their total
 * time, and the most recent slow ones. Thread-safe. See journal/read-stages.md.
 */
public final class ReadStages {
  static final long SLOW_READ_NANOS = 5_000_000;
  static final int MAX_SLOW_READ_COUNT = 4096;

  /** Two buckets per doubling from 16 us. The last also has all longer reads. */
  private static final int BUCKET_COUNT = 32;

  private static final double FIRST_BOUND_NANOS = 16_000;
  private static final List<String> FIXED_COLUMNS =
      List.of("count", "socket", "input", "order", "send");
  private static final List<String> COLUMNS =
      Stream.concat(
              FIXED_COLUMNS.stream(),
              Stream.of(WaitReason.values()).map(reason -> "gate_" + reason.getWireName()))
          .toList();

  private record SlowRead(long endWallNanos, ReadTrace trace) {}

  private final Clock clock;

  /** By tagging, bucket and column. The stages are in microseconds, and wrap after centuries. */
  private final AtomicLongArray sums = new AtomicLongArray(2 * BUCKET_COUNT * COLUMNS.size());

  private final ArrayDeque<SlowRead> slowReads = new ArrayDeque<>();
  private long slowReadCount;

  ReadStages(Clock clock) {
    this.clock = clock;
  }

  /**
   * Starts the trace of a read that has just been executed.
   *
   * @param pollNanos when the poll that reported its socket returned
   * @param pollGapNanos the interval before that poll in which it arrived
   */
  public ReadTrace startTrace(boolean tagged, int weight, long pollNanos, long pollGapNanos) {
    // The arrival is uniform in the gap. A hash of the time leaves the simulation's seeds alone.
    long hash = (pollNanos + clock.getMonotonicNanos()) * 0x9E3779B97F4A7C15L;
    long socketNanos = (long) (pollGapNanos * ((hash >>> 11) * 0x1p-53));
    return new ReadTrace(this, clock, tagged, weight, socketNanos, pollNanos);
  }

  @SuppressWarnings("EnumOrdinal") // COLUMNS has the same order.
  void addTrace(ReadTrace trace) {
    long totalNanos = trace.getTotalNanos();
    double bucketIndex =
        Math.ceil(2 * Math.log((totalNanos + 1) / FIRST_BOUND_NANOS) / Math.log(2));
    int offset = getOffset(trace.tagged, (int) Math.clamp(bucketIndex, 0, BUCKET_COUNT - 1));
    sums.addAndGet(offset, trace.weight);
    sums.addAndGet(offset + 1, trace.socketNanos * trace.weight / 1000);
    sums.addAndGet(offset + 2, trace.inputNanos * trace.weight / 1000);
    sums.addAndGet(offset + 3, trace.orderNanos * trace.weight / 1000);
    sums.addAndGet(offset + 4, trace.sendNanos * trace.weight / 1000);
    sums.addAndGet(
        offset + FIXED_COLUMNS.size() + trace.gateReason.ordinal(),
        trace.gateNanos * trace.weight / 1000);
    if (totalNanos >= SLOW_READ_NANOS) {
      addSlowRead(new SlowRead(clock.getWallNanos(), trace));
    }
  }

  /** Adds a field per bucket, named by its bound in microseconds, with the sums that are not 0. */
  public void describeBuckets(Map<String, Object> fields) {
    for (boolean tagged : new boolean[] {true, false}) {
      for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
        StringJoiner text = new StringJoiner(",");
        for (int columnIndex = 0; columnIndex < COLUMNS.size(); columnIndex++) {
          long sum = sums.get(getOffset(tagged, bucketIndex) + columnIndex);
          if (sum != 0) {
            text.add(COLUMNS.get(columnIndex) + "=" + sum);
          }
        }
        if (text.length() > 0) {
          long boundMicros = (long) (FIRST_BOUND_NANOS / 1000 * Math.pow(2, bucketIndex / 2.0));
          fields.put(formatKind(tagged) + "_" + boundMicros, text);
        }
      }
    }
  }

  /** Adds a field per slow read, named by its serial number. */
  public void describeSlowReads(Map<String, Object> fields) {
    List<SlowRead> reads;
    long serialNumber;
    synchronized (this) {
      reads = List.copyOf(slowReads);
      serialNumber = slowReadCount - reads.size();
    }
    for (SlowRead read : reads) {
      ReadTrace trace = read.trace;
      fields.put(
          "read" + serialNumber++,
          new StringJoiner(",")
              .add("start_us=" + (read.endWallNanos - trace.getTotalNanos()) / 1000)
              .add("kind=" + formatKind(trace.tagged))
              .add("weight=" + trace.weight)
              .add("socket=" + trace.socketNanos / 1000)
              .add("input=" + trace.inputNanos / 1000)
              .add("gate=" + trace.gateNanos / 1000)
              .add("order=" + trace.orderNanos / 1000)
              .add("send=" + trace.sendNanos / 1000)
              .add("reason=" + trace.gateReason.getWireName()));
    }
  }

  private synchronized void addSlowRead(SlowRead read) {
    if (slowReads.size() == MAX_SLOW_READ_COUNT) {
      slowReads.removeFirst();
    }
    slowReads.addLast(read);
    slowReadCount++;
  }

  private static int getOffset(boolean tagged, int bucketIndex) {
    return ((tagged ? BUCKET_COUNT : 0) + bucketIndex) * COLUMNS.size();
  }

  private static String formatKind(boolean tagged) {
    return tagged ? "tagged" : "untagged";
  }
}
