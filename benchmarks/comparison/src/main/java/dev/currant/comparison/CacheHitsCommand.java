package dev.currant.comparison;

import dev.currant.bench.mix.OpenLoop;
import dev.currant.client.BulkWriter;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.comparison.mix.RequestTracker;
import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Stopwatch;
import dev.currant.protocol.ReadPath;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cache-hits",
    description = "Times the hits of one client's near cache from several threads.")
final class CacheHitsCommand implements Callable<Integer> {
  private static final long NEAR_CACHE_BYTES = 2L << 30;
  private static final int PAGE_KEY_COUNT = 1_000;

  @Parameters(index = "0", paramLabel = "HOST:PORT", description = "A seed.")
  private String seed = "";

  @Option(names = "--keys", description = "Keys, which are read uniformly.")
  private int keyCount = 100_000;

  @Option(names = "--value-bytes")
  private int valueBytes = 200;

  @Option(names = "--threads", split = ",", description = "One trial for each thread count.")
  private List<Integer> threadCounts = List.of(1, 1, 4, 8, 16);

  @Option(names = "--seconds", description = "The length of a trial.")
  private int seconds = 3;

  @Option(names = "--writes-per-s", description = "Uniform writes from a second client.")
  private int writesPerSecond;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    ClientConfig config =
        ClientConfig.createBuilder().addSeed(seed).setNearCacheBytes(NEAR_CACHE_BYTES).build();
    try (CurrantClient client = CurrantClient.connect(config);
        CurrantClient writer = CurrantClient.connect(seed);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      fillCache(client);
      for (int threadCount : threadCounts) {
        Histogram hitNanos = new Histogram(2);
        long missCount = client.getStatistics().nearCacheMissCount();
        Future<Measurement> writes = executor.submit(() -> sendWrites(writer));
        Callable<Histogram> reader = () -> timeHits(client);
        for (Future<Histogram> result :
            executor.invokeAll(Collections.nCopies(threadCount, reader))) {
          hitNanos.add(result.get());
        }
        System.out.printf(
            "%2d threads: %,11d hits/s, p50 %,5d ns, p99 %,6d ns, %,d misses, %,d writes%n",
            threadCount,
            hitNanos.getTotalCount() / seconds,
            hitNanos.getValueAtPercentile(50),
            hitNanos.getValueAtPercentile(99),
            client.getStatistics().nearCacheMissCount() - missCount,
            writes.get().itemCount());
      }
    }
    return 0;
  }

  private void fillCache(CurrantClient client) throws InterruptedException {
    try (BulkWriter writer =
        client.createBulkWriter(
            (_, _, _, error) -> {
              throw error;
            })) {
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        writer.writeRow(Dataset.createKey(keyIndex), new byte[valueBytes]);
      }
    }
    for (int start = 0; start < keyCount; start += PAGE_KEY_COUNT) {
      client.getBatch(
          Dataset.createKeys(
              IntStream.range(start, Math.min(keyCount, start + PAGE_KEY_COUNT)).toArray()));
    }
  }

  private Measurement sendWrites(CurrantClient writer) throws InterruptedException {
    RequestTracker writes = new RequestTracker(writesPerSecond);
    SplittableRandom random = new SplittableRandom();
    Supplier<CompletionStage<?>> write =
        () -> writer.setAsync(Dataset.createKey(random.nextInt(keyCount)), new byte[valueBytes]);
    if (writesPerSecond > 0) {
      OpenLoop.runSource(
          writesPerSecond,
          Duration.ofSeconds(seconds),
          dueNanos -> writes.sendOrFail(dueNanos, 1, write));
    }
    return writes.finishRun(new Stopwatch(List.of()));
  }

  private Histogram timeHits(CurrantClient client) {
    Histogram hitNanos = new Histogram(2);
    SplittableRandom random = new SplittableRandom();
    long nowNanos = System.nanoTime();
    long endNanos = nowNanos + seconds * 1_000_000_000L;
    while (nowNanos - endNanos < 0) {
      byte[] key = Dataset.createKey(random.nextInt(keyCount));
      long startNanos = System.nanoTime();
      ReadResult result = client.get(key);
      nowNanos = System.nanoTime();
      if (result.getPath() == ReadPath.LEASE) {
        hitNanos.recordValue(nowNanos - startNanos);
      }
    }
    return hitNanos;
  }
}
