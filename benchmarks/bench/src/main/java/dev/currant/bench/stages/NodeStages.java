package dev.currant.bench.stages;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The stages that the nodes record of their own samples, between two {@code INFO} requests. */
public final class NodeStages {
  private static final List<String> STAGES = List.of("socket", "input", "order", "send");
  private static final List<String> SLOW_READ_COLUMNS =
      List.of("start_us", "kind", "weight", "socket", "input", "gate", "order", "send", "reason");

  private final StageOptions options;
  private final Function<String, Map<String, Map<String, String>>> infoFetcher;
  private volatile Map<StageBucket.Key, StageBucket> initialBuckets = Map.of();
  private volatile long startWallMicros;
  private CompletableFuture<Void> start = CompletableFuture.completedFuture(null);

  /** {@code infoFetcher} returns a section's fields by the id of each node that replies. */
  public NodeStages(
      StageOptions options, Function<String, Map<String, Map<String, String>>> infoFetcher) {
    this.options = options;
    this.infoFetcher = infoFetcher;
  }

  /** Takes the first snapshot at the end of the warm-up. */
  public void startMeasurement(Timeline timeline, TaskGroup tasks) {
    if (!options.isEnabled()) {
      return;
    }
    start =
        tasks.startTask(
            () -> {
              timeline.sleepUntil(0);
              startWallMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
              initialBuckets = fetchBuckets();
            });
  }

  /** Returns the sums since the first snapshot, or since a node's restart after it. */
  public List<StageBucket> finishMeasurement() {
    if (!options.isEnabled()) {
      return List.of();
    }
    start.join();
    Map<StageBucket.Key, StageBucket> buckets = fetchBuckets();
    List<String> restartedNodeIds =
        initialBuckets.values().stream()
            .filter(
                initial ->
                    !buckets.containsKey(initial.key())
                        || buckets.get(initial.key()).readCount() < initial.readCount())
            .map(initial -> initial.key().source())
            .toList();
    initialBuckets.forEach(
        (key, initial) -> {
          if (!restartedNodeIds.contains(key.source())) {
            buckets.computeIfPresent(key, (_, last) -> last.addBucket(initial, -1));
          }
        });
    return List.copyOf(buckets.values());
  }

  /**
   * Writes the slow reads since the first snapshot that the nodes still have, if the options name a
   * file.
   */
  public void writeSlowReads() throws IOException {
    Path file = options.slowReadFile();
    if (file == null) {
      return;
    }
    List<String> lines = new ArrayList<>(List.of("node," + String.join(",", SLOW_READ_COLUMNS)));
    infoFetcher
        .apply("slowreads")
        .forEach(
            (nodeId, fields) -> {
              for (String text : fields.values()) {
                Map<String, String> read = parsePairs(text);
                if (Long.parseLong(read.getOrDefault("start_us", "0")) >= startWallMicros) {
                  List<String> cells =
                      SLOW_READ_COLUMNS.stream().map(name -> read.getOrDefault(name, "")).toList();
                  lines.add(nodeId + "," + String.join(",", cells));
                }
              }
            });
    Files.write(file, lines);
  }

  private Map<StageBucket.Key, StageBucket> fetchBuckets() {
    Map<StageBucket.Key, StageBucket> buckets = new HashMap<>();
    infoFetcher
        .apply("readstages")
        .forEach(
            (nodeId, fields) ->
                fields.forEach(
                    (name, text) -> {
                      StageBucket bucket = parseBucket(nodeId, name, text);
                      buckets.put(bucket.key(), bucket);
                    }));
    return buckets;
  }

  private static StageBucket parseBucket(String nodeId, String name, String text) {
    Map<String, Long> sums = new LinkedHashMap<>();
    STAGES.forEach(stage -> sums.put(stage, 0L));
    parsePairs(text).forEach((stage, sum) -> sums.put(stage, Long.parseLong(sum)));
    long readCount = Objects.requireNonNullElse(sums.remove("count"), 0L);
    var key =
        new StageBucket.Key(
            name.startsWith("tagged") ? "java" : "plain",
            "",
            nodeId,
            Long.parseLong(name.substring(name.indexOf('_') + 1)));
    return new StageBucket(key, readCount, sums);
  }

  private static Map<String, String> parsePairs(String text) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String pair : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      values.put(parts[0], parts[1]);
    }
    return values;
  }
}
