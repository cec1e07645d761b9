package dev.currant.comparison.mix;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.bench.mix.OpenLoop;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Parallel;
import dev.currant.comparison.workload.Stopwatch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import org.HdrHistogram.Recorder;

/** The ways in which an application calls a client library. */
public enum CallingStyle {
  /** One thread keeps 256 asynchronous single reads outstanding. */
  WINDOW,
  /** One thread sends 20,000 asynchronous single reads a second. */
  OPEN_LOOP,
  /** 32 threads each wait for one single read after another. */
  BLOCKING,
  /** One client sends the standard mix at 50,000 items a second. */
  MIX;

  private static final int WINDOW_SIZE = 256;
  private static final int OPEN_LOOP_READS_PER_SECOND = 20_000;
  private static final int BLOCKING_THREAD_COUNT = 32;
  private static final int MIX_ITEMS_PER_SECOND = 50_000;

  /** Reads uniformly chosen keys, and charges the CPU time of this whole process. */
  public Measurement measureClient(StoreClient client, int keyCount, Duration duration)
      throws InterruptedException {
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    IntSupplier keys = KeyDistribution.UNIFORM.createReadSampler(keyCount);
    Stopwatch stopwatch = new Stopwatch(self);
    long endNanos = System.nanoTime() + duration.toNanos();
    return switch (this) {
      case WINDOW -> {
        RequestTracker reads = new RequestTracker(WINDOW_SIZE);
        while (System.nanoTime() - endNanos < 0) {
          reads.sendWhenAdmitted(() -> client.readItem(keys.getAsInt()));
        }
        yield reads.finishRun(stopwatch);
      }
      case OPEN_LOOP -> {
        RequestTracker reads = new RequestTracker(OPEN_LOOP_READS_PER_SECOND);
        OpenLoop.runSource(
            OPEN_LOOP_READS_PER_SECOND,
            duration,
            dueNanos -> reads.sendOrFail(dueNanos, 1, () -> client.readItem(keys.getAsInt())));
        yield reads.finishRun(stopwatch);
      }
      case BLOCKING -> measureBlockingReads(client, keyCount, stopwatch, endNanos);
      case MIX -> {
        ClientGroup group = new ClientGroup(List.of(client), List.of(client));
        yield new MixGenerator(group, self, keyCount, KeyDistribution.UNIFORM)
            .runMix(MIX_ITEMS_PER_SECOND, duration)
            .reads();
      }
    };
  }

  private static Measurement measureBlockingReads(
      StoreClient client, int keyCount, Stopwatch stopwatch, long endNanos)
      throws InterruptedException {
    LongAdder readCount = new LongAdder();
    Recorder latencyMicros = new Recorder(Measurement.FAILED_MICROS, 3);
    Parallel.runTasks(
        Collections.nCopies(BLOCKING_THREAD_COUNT, KeyDistribution.UNIFORM),
        distribution -> {
          IntSupplier keys = distribution.createReadSampler(keyCount);
          for (long startNanos = System.nanoTime(); startNanos - endNanos < 0; ) {
            client.readItemBlocking(keys.getAsInt());
            long nowNanos = System.nanoTime();
            latencyMicros.recordValue((nowNanos - startNanos) / 1000);
            readCount.increment();
            startNanos = nowNanos;
          }
        });
    return stopwatch.createMeasurement(readCount.sum(), 0, latencyMicros.getIntervalHistogram());
  }
}
