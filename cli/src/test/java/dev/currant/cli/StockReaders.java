package dev.currant.cli;

import dev.currant.cluster.process.Polling;
import dev.currant.server.config.Address;
import io.lettuce.core.cluster.RedisClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.UnifiedJedis;

/** redis-py, Jedis and Lettuce in cluster mode with default settings, which read in one region. */
final class StockReaders implements AutoCloseable {
  static final List<String> CLIENT_NAMES = List.of("redis-py", "Jedis", "Lettuce");

  private static final long READ_INTERVAL_NANOS = 2_000_000;
  private static final Path PYTHON_SCRIPT =
      Path.of("src/test/resources/stock-clients/read-keys.py");

  /** One {@code GET}. Times count from the epoch; {@code result} is a counter or an error. */
  record Read(String clientName, String key, long startNanos, long endNanos, String result) {
    boolean isFailed() {
      return !result.matches("[0-9]+");
    }

    long getCounter() {
      return Long.parseLong(result);
    }
  }

  private final List<String> keys;
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> lastStartNanosByClient = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Process python;
  private final UnifiedJedis jedis;
  private final RedisClusterClient lettuce;
  private volatile boolean closed;

  StockReaders(Address seed, List<String> keys) throws IOException, InterruptedException {
    this.keys = keys;
    List<String> command =
        new ArrayList<>(
            List.of(
                ExternalProgram.requireRedisPy(),
                PYTHON_SCRIPT.toString(),
                Integer.toString(seed.port())));
    command.addAll(keys);
    python = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    jedis =
        redis.clients.jedis.RedisClusterClient.create(new HostAndPort(seed.host(), seed.port()));
    lettuce = RedisClusterClient.create("redis://" + seed);
    UnaryOperator<String> lettuceReader = lettuce.connect().sync()::get;
    threads.execute(() -> python.inputReader().lines().forEach(this::addPythonRead));
    threads.execute(() -> readKeys("Jedis", jedis::get));
    threads.execute(() -> readKeys("Lettuce", lettuceReader));
  }

  /** Returns once every client has completed a read that started after this call. */
  void waitForReads() throws IOException {
    long startNanos = getEpochNanos();
    if (!Polling.waitUntil(
        () ->
            CLIENT_NAMES.stream()
                .allMatch(name -> lastStartNanosByClient.getOrDefault(name, 0L) > startNanos),
        TestCluster.TIMEOUT)) {
      throw new IOException("a client completes no read: " + lastStartNanosByClient);
    }
  }

  List<Read> listReads() {
    return List.copyOf(reads);
  }

  /** Returns the reads with a lower counter than a read of their key that had ended before. */
  static List<Read> findBackwardReads(List<Read> history) {
    List<Read> answered =
        history.stream()
            .filter(read -> !read.isFailed())
            .sorted(Comparator.comparingLong(Read::startNanos))
            .toList();
    Queue<Read> running = new PriorityQueue<>(Comparator.comparingLong(Read::endNanos));
    Map<String, Long> highestCounterByKey = new HashMap<>();
    List<Read> backwardReads = new ArrayList<>();
    for (Read read : answered) {
      while (!running.isEmpty() && running.element().endNanos() < read.startNanos()) {
        Read ended = running.remove();
        highestCounterByKey.merge(ended.key(), ended.getCounter(), Math::max);
      }
      if (read.getCounter() < highestCounterByKey.getOrDefault(read.key(), 0L)) {
        backwardReads.add(read);
      }
      running.add(read);
    }
    return backwardReads;
  }

  @Override
  public void close() throws IOException {
    closed = true;
    python.getOutputStream().close();
    threads.close();
    jedis.close();
    lettuce.close();
  }

  private void readKeys(String clientName, UnaryOperator<String> reader) {
    for (int index = 0; !closed; index++) {
      String key = keys.get(index % keys.size());
      long startNanos = getEpochNanos();
      String result;
      try {
        result = String.valueOf(reader.apply(key));
      } catch (RuntimeException exception) {
        result = exception.toString();
      }
      addRead(new Read(clientName, key, startNanos, getEpochNanos(), result));
      LockSupport.parkNanos(READ_INTERVAL_NANOS);
    }
  }

  private void addPythonRead(String line) {
    String[] fields = line.split(" ", 4);
    addRead(
        new Read(
            "redis-py",
            fields[0],
            Long.parseLong(fields[1]),
            Long.parseLong(fields[2]),
            fields[3]));
  }

  private void addRead(Read read) {
    reads.add(read);
    lastStartNanosByClient.put(read.clientName(), read.startNanos());
  }

  private static long getEpochNanos() {
    return Duration.between(Instant.EPOCH, Instant.now()).toNanos();
  }
}
