import dev.currant.client.ClientStatistics;
import dev.currant.client.CurrantClient;
import dev.currant.protocol.Slots;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Reads open-loop from a two-shard cluster while shard 0's local node gets a signal, and prints
 * latencies from the scheduled send. Arguments: {@code HOST:PORT PID STOP|KILL FAULT_MILLIS}. A
 * stopped node is continued after the fault.
 */
public final class FailoverLatency {
  private static final int READS_PER_MILLI = 10;
  private static final int READS_PER_WRITE = 33;
  private static final int KEY_COUNT = 10_000;
  private static final int FAULT_START_MILLIS = 6000;
  private static final int RECOVERY_MILLIS = 2000;
  private static final long FAILED = Long.MAX_VALUE;

  private final AtomicLongArray latencyNanos;

  private FailoverLatency(int durationMillis) {
    latencyNanos = new AtomicLongArray(durationMillis * READS_PER_MILLI);
  }

  public static void main(String[] arguments) throws Exception {
    int faultMillis = Integer.parseInt(arguments[3]);
    int faultEndMillis = FAULT_START_MILLIS + faultMillis;
    FailoverLatency benchmark = new FailoverLatency(faultEndMillis + RECOVERY_MILLIS);
    try (CurrantClient client = CurrantClient.connect(arguments[0]);
        ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(2)) {
      scheduleSignal(scheduler, arguments[1], arguments[2], FAULT_START_MILLIS);
      if (arguments[2].equals("STOP")) {
        scheduleSignal(scheduler, arguments[1], "CONT", faultEndMillis);
      }
      benchmark.sendRequests(client);
      Thread.sleep(1100);
      ClientStatistics statistics = client.getStatistics();
      System.out.println(statistics);
    }
    benchmark.printWindow("before the fault", 0, FAULT_START_MILLIS - 2000, FAULT_START_MILLIS);
    benchmark.printWindow("first 100 ms", 0, FAULT_START_MILLIS, FAULT_START_MILLIS + 100);
    benchmark.printWindow("whole fault", 0, FAULT_START_MILLIS, faultEndMillis);
    benchmark.printWindow("other shard", 1, FAULT_START_MILLIS, faultEndMillis);
    benchmark.printWindow("0-1 s after", 0, faultEndMillis, faultEndMillis + 1000);
    benchmark.printWindow("1-2 s after", 0, faultEndMillis + 1000, faultEndMillis + 2000);
  }

  /** Starts the shell beforehand, so that process creation does not delay the signal. */
  private static void scheduleSignal(
      ScheduledExecutorService scheduler, String pid, String signal, int delayMillis)
      throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", "read line; kill -s \"$0\" \"$1\"", signal, pid).start();
    scheduler.schedule(
        () -> {
          shell.getOutputStream().close();
          return null;
        },
        delayMillis,
        TimeUnit.MILLISECONDS);
  }

  private void sendRequests(CurrantClient client) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < latencyNanos.length(); index++) {
      long dueNanos = startNanos + index * 1_000_000L / READS_PER_MILLI;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      int readIndex = index;
      latencyNanos.set(index, FAILED);
      client
          .getAsync(getKey(index))
          .thenRun(() -> latencyNanos.set(readIndex, System.nanoTime() - dueNanos));
      if (index % READS_PER_WRITE == 0) {
        client.setAsync(getKey(index + KEY_COUNT / 2), new byte[200]);
      }
    }
  }

  private void printWindow(String label, int shardIndex, int startMillis, int endMillis) {
    double[] millis =
        IntStream.range(startMillis * READS_PER_MILLI, endMillis * READS_PER_MILLI)
            .filter(index -> Slots.computeSlot(getKey(index)) * 2 / Slots.SLOT_COUNT == shardIndex)
            .mapToLong(latencyNanos::get)
            .mapToDouble(nanos -> nanos == FAILED ? Double.POSITIVE_INFINITY : nanos / 1e6)
            .sorted()
            .toArray();
    System.out.printf(
        "%-17s p50 %6.2f  p99 %6.2f  max %6.2f ms%n",
        label,
        millis[millis.length / 2],
        millis[(int) (millis.length * 0.99)],
        millis[millis.length - 1]);
  }

  private static byte[] getKey(int index) {
    return ("failover:" + index % KEY_COUNT).getBytes(StandardCharsets.UTF_8);
  }
}
