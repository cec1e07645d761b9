package dev.currant.bench.stages;

import dev.currant.bench.runtime.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Samples the reads of one process, and keeps their sums and the slow ones. Thread-safe. */
public final class StageSampler {
  static final long SLOW_READ_MICROS = 5000;
  static final int MAX_SLOW_READ_COUNT = 10_000;
  private static final int BUCKETS_PER_DOUBLING = 4;

  /** A finished read. Its times are {@link System#nanoTime}. */
  public record Read(
      String client,
      int regionIndex,
      int itemCount,
      boolean hasFailed,
      long scheduledNanos,
      long calledNanos,
      long receivedNanos) {}

  private record SlowRead(
      Read read, String readClass, String nodeId, long totalMicros, Map<Stage, Long> stageMicros) {}

  private final StageOptions options;
  private final List<String> regions;
  private final Map<StageBucket.Key, StageBucket> buckets = new HashMap<>();

  /** A uniform sample of the {@code slowReadCount} sampled slow reads. */
  private final List<SlowRead> slowReads = new ArrayList<>();

  private long slowReadCount;
  private boolean isMeasuring;
  private @Nullable Timeline timeline;

  public StageSampler(StageOptions options, List<String> regions) {
    this.options = options;
    this.regions = regions;
  }

  /** Reads of the warm-up are sampled too, so that their code is compiled, but not kept. */
  public synchronized void setTimeline(Timeline runTimeline) {
    timeline = runTimeline;
  }

  /** Returns the timer for a read that starts now, or null if the read is not sampled. */
  public @Nullable ReadTimer sampleRead() {
    return options.isEnabled() && ThreadLocalRandom.current().nextInt(options.sampleInterval()) == 0
        ? new ReadTimer()
        : null;
  }

  public synchronized void addRead(ReadTimer timer, Read read) {
    if (timeline == null) {
      return;
    }
    if (read.scheduledNanos >= timeline.originNanos() && !isMeasuring) {
      isMeasuring = true;
      buckets.clear();
      slowReads.clear();
      slowReadCount = 0;
    } else if (read.scheduledNanos < timeline.originNanos() && isMeasuring) {
      return;
    }
    Map<Stage, Long> stageMicros =
        timer.computeStageMicros(read.scheduledNanos, read.calledNanos, read.receivedNanos);
    long totalMicros = (read.receivedNanos - read.scheduledNanos) / 1000;
    String readClass =
        (read.hasFailed ? "failed" : timer.getReadClass()) + (read.itemCount > 1 ? "_page" : "");
    var key =
        new StageBucket.Key(
            read.client, readClass, regions.get(read.regionIndex), findBoundMicros(totalMicros));
    Map<String, Long> microsByLabel = new LinkedHashMap<>();
    stageMicros.forEach((stage, micros) -> microsByLabel.put(stage.getLabel(), micros));
    buckets.merge(key, new StageBucket(key, 1, microsByLabel), (sum, one) -> sum.addBucket(one, 1));
    if (totalMicros > SLOW_READ_MICROS && options.slowReadFile() != null) {
      addSlowRead(new SlowRead(read, readClass, timer.getNodeId(), totalMicros, stageMicros));
    }
  }

  /** Returns the sums, and writes the slow reads if the options name a file. */
  public synchronized List<StageBucket> finishSampling() throws IOException {
    if (!isMeasuring) {
      buckets.clear();
      slowReads.clear();
    }
    Path file = options.slowReadFile();
    if (file != null) {
      Files.write(file, formatSlowReads());
    }
    return List.copyOf(buckets.values());
  }

  private static long findBoundMicros(long totalMicros) {
    long stepMicros = Math.max(1, Long.highestOneBit(totalMicros) / BUCKETS_PER_DOUBLING);
    return (totalMicros / stepMicros + 1) * stepMicros;
  }

  private void addSlowRead(SlowRead slowRead) {
    long index = ThreadLocalRandom.current().nextLong(++slowReadCount);
    if (slowReads.size() < MAX_SLOW_READ_COUNT) {
      slowReads.add(slowRead);
    } else if (index < MAX_SLOW_READ_COUNT) {
      slowReads.set((int) index, slowRead);
    }
  }

  private List<String> formatSlowReads() {
    long wallOffsetNanos =
        ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();
    long weight = Math.round((double) options.sampleInterval() * slowReadCount / slowReads.size());
    List<String> lines = new ArrayList<>();
    lines.add(
        "start_us,client,region,node,class,items,weight,total,"
            + Arrays.stream(Stage.values()).map(Stage::getLabel).collect(Collectors.joining(",")));
    slowReads.sort(Comparator.comparingLong(slowRead -> slowRead.read.scheduledNanos));
    for (SlowRead slowRead : slowReads) {
      Read read = slowRead.read;
      StringJoiner line = new StringJoiner(",");
      List.of(
              (read.scheduledNanos + wallOffsetNanos) / 1000,
              read.client,
              regions.get(read.regionIndex),
              slowRead.nodeId,
              slowRead.readClass,
              read.itemCount,
              weight,
              slowRead.totalMicros)
          .forEach(cell -> line.add(cell.toString()));
      slowRead.stageMicros.values().forEach(micros -> line.add(micros.toString()));
      lines.add(line.toString());
    }
    return lines;
  }
}
