import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.BatchResult;
import dev.currant.client.BulkWriter;
import dev.currant.client.ClientConfig;
import dev.currant.client.Commands;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.client.WriteResult;
import dev.currant.protocol.ReadPath;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the calls on standard input through one Java client, and prints their times and results. It
 * checks nothing. java_client.py describes the lines.
 */
final class ClientDriver {
  private static final String ABSENT = "-";
  private static final HexFormat HEX = HexFormat.of();
  private static final long POLLING_NANOS = 200_000_000;
  private static final long HIT_INTERVAL_NANOS = 150_000;
  private static final long MISS_INTERVAL_NANOS = 10_000_000;
  private static final Executor OUTPUT_THREAD = Executors.newSingleThreadExecutor();
  private static final Executor BLOCKING_THREADS = Executors.newCachedThreadPool();

  /** The arguments are the region, the size of the near cache in bytes, and the seeds. */
  public static void main(String[] arguments) throws IOException {
    ClientConfig.Builder config = ClientConfig.createBuilder().setRegion(arguments[0]);
    config.setNearCacheBytes(Long.parseLong(arguments[1]));
    Arrays.stream(arguments).skip(2).forEach(config::addSeed);
    try (CurrantClient client = CurrantClient.connect(config.build())) {
      System.out.println("connected");
      Map<String, Session> sessions = new HashMap<>();
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ");
        Commands commands = client;
        if (!fields[2].equals(ABSENT)) {
          Session session = sessions.computeIfAbsent(fields[2], name -> client.createSession());
          if (!fields[3].equals(ABSENT)) {
            session.importToken(fields[3]);
          }
          commands = session;
        }
        new Call(client, commands, fields).startCall(fields[1]);
      }
    }
    System.exit(0);
  }

  private static final class Call {
    private final CurrantClient client;
    private final Commands commands;
    private final RequestOptions options;
    private final List<String> keys;
    private final String[] values;
    private final long callerTimeoutMillis;
    private final StringBuffer output;
    private final long startNanos;

    Call(CurrantClient client, Commands commands, String[] fields) {
      this.client = client;
      this.commands = commands;
      this.options =
          RequestOptions.DEFAULT
              .withConfidence(Double.parseDouble(fields[4]))
              .withDeadline(Duration.ofMillis(Long.parseLong(fields[5])));
      this.keys = List.of(fields[6].split(","));
      this.values = fields[7].split(",");
      this.callerTimeoutMillis =
          fields[8].equals(ABSENT) ? Integer.MAX_VALUE : Long.parseLong(fields[8]);
      this.output = new StringBuffer(fields[0]);
      this.startNanos = System.nanoTime();
    }

    void startCall(String name) {
      byte[] key = keys.get(0).getBytes(UTF_8);
      CompletableFuture<?> future =
          switch (name) {
            case "CGET" -> commands.getAsync(key, options).whenComplete(this::recordResult);
            case "CMGET" -> commands.getBatchAsync(keys, options).whenComplete(this::recordResult);
            case "CDEL" -> commands.deleteAsync(key, options).whenComplete(this::recordResult);
            case "CSET" ->
                commands
                    .setAsync(key, HEX.parseHex(values[0]), options)
                    .orTimeout(callerTimeoutMillis, TimeUnit.MILLISECONDS)
                    .whenComplete(this::recordResult);
            case "CMSET" -> CompletableFuture.runAsync(this::writeRows, BLOCKING_THREADS);
            case "POLL" -> CompletableFuture.runAsync(this::pollKeys, BLOCKING_THREADS);
            case "ALTERNATE" -> CompletableFuture.runAsync(this::alternateReads, BLOCKING_THREADS);
            default -> throw new IllegalArgumentException("unknown call " + name);
          };
      future.whenComplete((result, error) -> printOutput());
    }

    private void printOutput() {
      String token =
          commands instanceof Session session ? session.exportToken() : client.exportToken();
      OUTPUT_THREAD.execute(() -> System.out.println(output + "\t" + token));
    }

    private void writeRows() {
      Object[] outcomes = new Object[keys.size()];
      Arrays.fill(outcomes, "OK");
      try (BulkWriter writer =
          client.createBulkWriter((index, key, value, error) -> outcomes[(int) index] = error)) {
        for (int index = 0; index < keys.size(); index++) {
          writer.writeRow(keys.get(index).getBytes(UTF_8), HEX.parseHex(values[index]));
        }
      } catch (InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
      long endNanos = System.nanoTime();
      for (int index = 0; index < keys.size(); index++) {
        recordItem(new Item(index, startNanos, endNanos, outcomes[index]));
      }
    }

    private void pollKeys() {
      Poller[] pollers = new Poller[keys.size()];
      Arrays.setAll(pollers, Poller::new);
      while (System.nanoTime() - startNanos < POLLING_NANOS) {
        Arrays.stream(pollers).forEach(Poller::readIfDue);
        LockSupport.parkNanos(HIT_INTERVAL_NANOS);
      }
      for (Poller poller : pollers) {
        poller.nextReadNanos.join();
        poller.recordLastHit();
      }
    }

    /** Of consecutive pairs with equal outcomes, records the first. */
    private void alternateReads() {
      List<String> lastOutcomes = List.of();
      while (System.nanoTime() - startNanos < POLLING_NANOS) {
        List<Item> pair =
            readFirstKey(options.withConfidence(1))
                .thenCompose(miss -> readFirstKey(options).thenApply(next -> List.of(miss, next)))
                .join();
        List<String> outcomes = pair.stream().map(item -> formatOutcome(item.outcome())).toList();
        if (!outcomes.equals(lastOutcomes)) {
          pair.forEach(this::recordItem);
        }
        lastOutcomes = outcomes;
      }
    }

    private CompletableFuture<Item> readFirstKey(RequestOptions readOptions) {
      long sendNanos = System.nanoTime();
      return commands
          .getAsync(keys.get(0), readOptions)
          .handle(
              (result, error) ->
                  new Item(0, sendNanos, System.nanoTime(), error == null ? result : error));
    }

    private void recordResult(Object result, Throwable error) {
      long endNanos = System.nanoTime();
      for (int index = 0; index < keys.size(); index++) {
        Object outcome = error == null ? result : error;
        if (outcome instanceof BatchResult batch) {
          outcome = batch.getError(index) == null ? batch.getResult(index) : batch.getError(index);
        }
        recordItem(new Item(index, startNanos, endNanos, outcome));
      }
    }

    private void recordItem(Item item) {
      output.append("\t" + item.formatItem());
    }

    /** Reads one key repeatedly. Of consecutive equal hits, it records the first and the last. */
    private final class Poller {
      private final int keyIndex;
      private CompletableFuture<Long> nextReadNanos = CompletableFuture.completedFuture(startNanos);
      private ReadResult firstHit;
      private Item lastHit;

      Poller(int keyIndex) {
        this.keyIndex = keyIndex;
      }

      void readIfDue() {
        if (nextReadNanos.isDone() && System.nanoTime() >= nextReadNanos.join()) {
          long sendNanos = System.nanoTime();
          nextReadNanos =
              commands
                  .getAsync(keys.get(keyIndex), options)
                  .handle((result, error) -> recordRead(sendNanos, result, error));
        }
      }

      /** Returns the time of the next read. */
      private long recordRead(long sendNanos, ReadResult result, Throwable error) {
        long endNanos = System.nanoTime();
        Item item = new Item(keyIndex, sendNanos, endNanos, error == null ? result : error);
        boolean isHit = error == null && result.getPath() == ReadPath.LEASE;
        if (isHit
            && firstHit != null
            && firstHit.getVersion() == result.getVersion()
            && Arrays.equals(firstHit.getValue(), result.getValue())) {
          lastHit = item;
        } else {
          recordLastHit();
          recordItem(item);
          firstHit = isHit ? result : null;
        }
        return isHit ? sendNanos : sendNanos + MISS_INTERVAL_NANOS;
      }

      void recordLastHit() {
        if (lastHit != null) {
          recordItem(lastHit);
        }
        lastHit = null;
      }
    }
  }

  private record Item(int keyIndex, long startNanos, long endNanos, Object outcome) {
    String formatItem() {
      return keyIndex + " " + startNanos + " " + endNanos + " " + formatOutcome(outcome);
    }
  }

  private static String formatOutcome(Object outcome) {
    if (outcome instanceof ReadResult read) {
      String value = read.getValue() == null ? ABSENT : HEX.formatHex(read.getValue());
      return String.join(
          " ", "OK", read.getVersion() + " " + read.getConfidence(), read.getPath().name(), value);
    }
    if (outcome instanceof WriteResult write) {
      return "OK " + write.version();
    }
    if (outcome instanceof CompletionException wrapper) {
      return formatOutcome(wrapper.getCause());
    }
    if (outcome instanceof TimeoutException) {
      return "UNKNOWN the caller stopped waiting";
    }
    return outcome instanceof CurrantException error
        ? error.getCode() + " " + error.getMessage()
        : outcome.toString();
  }
}
