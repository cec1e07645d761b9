package dev.currant.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.core.spi.Entry;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Times a bulk load, and then catch-ups of an empty replica while the donor takes further writes.
 * Arguments: a directory that does not exist yet, the row count and the catch-up count.
 */
final class CatchUpBenchmark {
  private static final int BATCH_ROW_COUNT = 2000;
  private static final int LIVE_ROWS_PER_SECOND = 30_000;

  private CatchUpBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path root = Files.createDirectory(Path.of(arguments[0]));
    int rowCount = Integer.parseInt(arguments[1]);
    try (TestShard shard = new TestShard(root)) {
      shard.nodes.forEach(node -> node.cacheBytes = 1L << 30);
      TestNode donor = shard.startNode(0);
      SplittableRandom random = new SplittableRandom(1);
      long startNanos = System.nanoTime();
      for (int first = 0; first < rowCount; first += BATCH_ROW_COUNT) {
        donor.saveEntries(createBatch(donor, first, random));
      }
      System.out.printf("load: %.0f rows/s%n", rowCount / getSecondsSince(startNanos));
      printThreadCosts(rowCount);
      for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
        timeCatchUp(shard, rowCount, random);
      }
    } finally {
      DurableFiles.deleteDirectory(root);
    }
  }

  private static void printThreadCosts(int rowCount) {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      if (cpuNanos > 20L * rowCount) {
        System.out.printf("  %s: %d ns per row%n", thread.getName(), cpuNanos / rowCount);
      }
    }
  }

  private static void timeCatchUp(TestShard shard, int rowCount, SplittableRandom random)
      throws IOException {
    TestNode donor = shard.nodes.get(0);
    TestNode receiver = shard.startNode(1);
    receiver.lagging = true;
    long startNanos = System.nanoTime();
    CompletableFuture<Double> seconds =
        receiver.fetchRows(0).thenApply(_ -> getSecondsSince(startNanos));
    for (long written = 0; !seconds.isDone(); written += BATCH_ROW_COUNT) {
      double dueSeconds = (double) written / LIVE_ROWS_PER_SECOND;
      TestNode.waitUntil(() -> getSecondsSince(startNanos) >= dueSeconds);
      List<Entry> entries = createBatch(donor, random.nextInt(rowCount), random);
      donor.saveEntries(entries);
      receiver.saveEntries(entries);
    }
    CompletableFuture<String> donorDigest = CompletableFuture.supplyAsync(donor::computeDigest);
    System.out.printf(
        "catch-up: %.1f s, %d rows received, digests equal: %b%n",
        seconds.join(),
        receiver.getFigure("catch_up_received_rows"),
        receiver.computeDigest().equals(donorDigest.join()));
    receiver.close();
    DurableFiles.deleteDirectory(receiver.dataDirectory);
  }

  private static List<Entry> createBatch(TestNode node, int first, SplittableRandom random) {
    List<Entry> entries = new ArrayList<>();
    for (long keyIndex = first; keyIndex < first + BATCH_ROW_COUNT; keyIndex++) {
      byte[] value = new byte[200];
      random.nextBytes(value);
      byte[] key = ("item:" + (10_000_000_000L + keyIndex)).getBytes(US_ASCII);
      entries.add(new Entry(key, value, node.clock.incrementAndGet()));
    }
    return entries;
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
