package dev.currant.simulation.importer;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.WriteResult;
import dev.currant.simulation.importer.InputFile.ExpectedRow;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.storage.KeySpace;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An application that loads some of a job's keys before the job, and writes them during it. */
final class LiveWriter {
  private final ServerCluster cluster;
  private final SimulationContext context;
  private final KeySpace keySpace;
  private final double deleteProbability;
  private final ImportCheck check;
  private final BlockingProcess process;
  private @Nullable CurrantClient client;
  private long writeCount;
  private boolean finished;

  LiveWriter(ServerCluster cluster, ImportCheck check) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.keySpace = cluster.getReplicas().getShard(0).getKeySpace();
    this.deleteProbability = cluster.getScenario().replicas.deleteProbability;
    this.check = check;
    this.process = new BlockingProcess(cluster);
  }

  /** Writes some of the keys of {@code rows}, half of those with the row's own value. */
  void loadInitialRows(List<ExpectedRow> rows, Runnable onLoaded) {
    Map<Integer, String> valuesByKeyIndex = new TreeMap<>();
    for (ExpectedRow row : rows) {
      if (context.drawBoolean(0.4)) {
        valuesByKeyIndex.put(
            row.keyIndex(), context.drawBoolean(0.5) ? row.value() : createValue());
      }
    }
    process.startMain(
        connected -> {
          client = connected;
          while (!valuesByKeyIndex.isEmpty()) {
            process.sleepNanos(500 * MILLISECOND);
            writeInitialRows(valuesByKeyIndex);
          }
          onLoaded.run();
          new ConditionalLoad(cluster, connected).loadRows();
          finished = true;
          process.sleepNanos(Long.MAX_VALUE / 4);
        });
  }

  /** Removes the acknowledged rows from {@code valuesByKeyIndex}. */
  private void writeInitialRows(Map<Integer, String> valuesByKeyIndex) {
    Map<Integer, CompletableFuture<WriteResult>> writes = new TreeMap<>();
    valuesByKeyIndex.forEach((keyIndex, value) -> writes.put(keyIndex, writeKey(keyIndex, value)));
    writes.forEach(
        (keyIndex, write) -> {
          process.awaitCompletion(write);
          if (!write.isCompletedExceptionally()) {
            check.recordInitialVersion(keyIndex, write.join().version());
            valuesByKeyIndex.remove(keyIndex);
          }
        });
  }

  /** Writes or deletes a key after a random delay of up to {@code maxDelayNanos}. */
  void scheduleWrite(int keyIndex, long maxDelayNanos) {
    context
        .events()
        .scheduleAfter(
            context.drawUpTo(maxDelayNanos),
            () -> {
              var _ =
                  writeKey(keyIndex, context.drawBoolean(deleteProbability) ? null : createValue());
            });
  }

  boolean isFinished() {
    return finished;
  }

  long getWriteCount() {
    return writeCount;
  }

  private CompletableFuture<WriteResult> writeKey(int keyIndex, @Nullable String value) {
    writeCount++;
    byte[] key = keySpace.getKey(keyIndex);
    CurrantClient connected = Objects.requireNonNull(client);
    return value == null
        ? connected.deleteAsync(key, RequestOptions.DEFAULT)
        : connected.setAsync(key, value.getBytes(ISO_8859_1), RequestOptions.DEFAULT);
  }

  private String createValue() {
    return "live value " + writeCount;
  }
}
