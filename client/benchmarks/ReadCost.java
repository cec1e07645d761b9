import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.currant.client.BulkWriter;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.ByteArrayCodec;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Measures checked single reads per CPU-second of this process, against one node of a one-shard
 * cluster. Arguments: {@code HOST:PORT load}, or {@code HOST:PORT currant|executor|lettuce} followed
 * by {@code window COUNT}, {@code threads COUNT} or {@code rate READS_PER_SECOND}.
 */
public final class ReadCost {
  private static final int KEY_COUNT = 50_000;
  private static final int VALUE_BYTES = 200;
  private static final int WARMUP_MILLIS = 5000;
  private static final int MEASURED_MILLIS = 4000;

  private final byte[][] keys = new byte[KEY_COUNT][];
  private final LongAdder readCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  private ReadCost() {
    Arrays.setAll(keys, index -> "item:%011d".formatted(index).getBytes(StandardCharsets.UTF_8));
  }

  public static void main(String[] arguments) throws InterruptedException {
    ReadCost benchmark = new ReadCost();
    if (arguments[1].equals("load")) {
      benchmark.loadRows(arguments[0]);
    } else {
      benchmark.startLoad(
          createReader(arguments[0], arguments[1]), arguments[2], Integer.parseInt(arguments[3]));
      benchmark.printCost(arguments[1] + " " + arguments[2] + " " + arguments[3]);
    }
    System.exit(0);
  }

  private static Function<byte[], CompletionStage<?>> createReader(String address, String name) {
    if (name.equals("lettuce")) {
      return RedisClient.create("redis://" + address).connect(ByteArrayCodec.INSTANCE).async()::get;
    }
    ClientConfig.Builder config = ClientConfig.createBuilder().addSeed(address);
    if (name.equals("executor")) {
      config.setCallbackExecutor(Executors.newSingleThreadExecutor());
    }
    return CurrantClient.connect(config.build())::getAsync;
  }

  private void loadRows(String address) throws InterruptedException {
    try (CurrantClient client = CurrantClient.connect(address);
        BulkWriter writer =
            client.createBulkWriter((rowIndex, key, value, error) -> System.err.println(error))) {
      for (byte[] key : keys) {
        writer.writeRow(key, Arrays.copyOf(key, VALUE_BYTES));
      }
    }
  }

  private void startLoad(Function<byte[], CompletionStage<?>> reader, String mode, int amount) {
    Semaphore window = new Semaphore(amount);
    Runnable loop =
        switch (mode) {
          case "window" ->
              () -> {
                while (true) {
                  window.acquireUninterruptibly();
                  startRead(reader).thenRun(window::release);
                }
              };
          case "threads" ->
              () -> {
                while (true) {
                  startRead(reader).toCompletableFuture().join();
                }
              };
          case "rate" ->
              () -> {
                for (long dueNanos = System.nanoTime(); ; dueNanos += 1_000_000_000L / amount) {
                  LockSupport.parkNanos(dueNanos - System.nanoTime());
                  startRead(reader);
                }
              };
          default -> throw new IllegalArgumentException("unknown mode: " + mode);
        };
    for (int count = mode.equals("threads") ? amount : 1; count > 0; count--) {
      new Thread(loop).start();
    }
  }

  private CompletionStage<?> startRead(Function<byte[], CompletionStage<?>> reader) {
    byte[] key = keys[ThreadLocalRandom.current().nextInt(KEY_COUNT)];
    return reader
        .apply(key)
        .handle(
            (reply, failure) -> {
              byte[] value =
                  reply instanceof dev.currant.client.ReadResult result
                      ? result.getValue()
                      : (byte[]) reply;
              boolean correct =
                  value != null && Arrays.equals(value, 0, key.length, key, 0, key.length);
              (correct ? readCount : failureCount).increment();
              return null;
            });
  }

  private void printCost(String label) throws InterruptedException {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Thread.sleep(WARMUP_MILLIS);
    long startCount = readCount.sum();
    long startCpuNanos = system.getProcessCpuTime();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    Thread.sleep(MEASURED_MILLIS);
    double count = readCount.sum() - startCount;
    System.out.printf(
        "%-24s %8.0f reads/s %8.0f reads/CPU-s %5.0f bytes/read %d failed%n",
        label,
        count * 1000 / MEASURED_MILLIS,
        count * 1e9 / (system.getProcessCpuTime() - startCpuNanos),
        (threads.getTotalThreadAllocatedBytes() - startBytes) / count,
        failureCount.sum());
  }
}
