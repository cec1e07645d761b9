package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.client.internal.MultiplexingClient;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.simulation.ServerSimulation;
import dev.currant.simulation.resp.PlainConnection;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerWorkload;
import dev.currant.simulation.storage.KeySpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads in the far region with the Java client, on virtual time, while that region is cut off and
 * another one keeps writing.
 */
final class IsolatedRegionRun implements ServerWorkload {
  static final int FAR_REGION_INDEX = 2;
  static final long CUT_START_NANOS = 4 * SECOND;
  static final long CUT_END_NANOS = 10 * SECOND;
  private static final long TRAFFIC_START_NANOS = 2 * SECOND;
  private static final long TRAFFIC_END_NANOS = 12 * SECOND;
  private static final int KEY_COUNT = 200;
  private static final int HOT_KEY_COUNT = 4;

  /** {@code outcome} is the path, or the error's message. */
  record Read(long startNanos, long latencyNanos, boolean succeeded, String outcome) {}

  final ServerScenario scenario;
  final List<Read> reads = new ArrayList<>();
  final List<Read> defaultReads = new ArrayList<>();
  final List<String> backwardReads = new ArrayList<>();
  long nearCacheBytes;

  /** Whether each read has a new session, which imports the token of the previous one. */
  boolean passesTokens;

  private final RequestOptions options;
  private int regionIndex = FAR_REGION_INDEX;
  private final List<byte[]> keys;
  private final long[] seenVersions = new long[KEY_COUNT];
  private ServerCluster cluster;
  private SimulationContext context;
  private CurrantClient client;
  private PlainConnection writeConnection;
  private String token;
  private long requestCount;
  private int unansweredCount;

  IsolatedRegionRun(
      long seed, ServerScenario.Layout layout, boolean hasReadReplicas, RequestOptions options) {
    this.options = options;
    Scenario replicas = new Scenario(seed, 3, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.keyCount = KEY_COUNT;
    IntStream.range(0, hasReadReplicas ? 3 : 0).forEach(replicas::addReadReplica);

    scenario = new ServerScenario(replicas);
    scenario.layout = layout;
    replicas.shardCount = scenario.getShardCount();
    scenario.ioThreadCount = 1;
    scenario.trafficEndNanos = TRAFFIC_END_NANOS;
    keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(new KeySpace(replicas.longKeys, replicas.keySuffix)::getKey)
            .toList();
  }

  /** Adds a reading region with two copies, which is cut off instead of the far region. */
  void moveToReadingRegion() {
    regionIndex =
        scenario.replicas.addReadingRegion(
            new long[] {40 * MILLISECOND, 42 * MILLISECOND, 70 * MILLISECOND});
    scenario.replicas.addReadReplica(regionIndex);
  }

  /** Returns the violations. */
  List<String> runTraffic() {
    scenario.replicas.faults.add(
        new Fault(
            FaultKind.PARTITION,
            CUT_START_NANOS,
            CUT_END_NANOS - CUT_START_NANOS,
            0,
            0,
            1 << regionIndex));
    return ServerSimulation.runWorkload(
            scenario,
            (newCluster, _) -> {
              cluster = newCluster;
              context = cluster.getContext();
              return this;
            })
        .violations();
  }

  static List<Read> selectReads(List<Read> reads, long startNanos, long endNanos) {
    return reads.stream()
        .filter(read -> read.startNanos >= startNanos && read.startNanos < endNanos)
        .toList();
  }

  @Override
  public void scheduleTraffic() {
    context.events().scheduleAt(SECOND, this::connectClients);
    context.events().scheduleAt(TRAFFIC_START_NANOS, this::sendRequests);
  }

  private void connectClients() {
    writeConnection = new PlainConnection(cluster, cluster.getMachine(0, 0));
    ClientSettings settings =
        new ClientSettings(
            List.of(cluster.getMachine(0, regionIndex).getAddress()),
            ServerCluster.formatRegion(regionIndex),
            /* password= */ null,
            /* tlsConnector= */ null,
            /* allowsPlaintextPassword= */ false,
            nearCacheBytes,
            /* ioThreadCount= */ 1,
            /* maxInFlightRequests= */ 4096,
            /* hedgeBudgetRatio= */ 0.02,
            /* duplicatesFailoverReads= */ true,
            /* connectTimeout= */ Duration.ofSeconds(1),
            Duration.ofNanos(200_000),
            /* callbackExecutor= */ null);
    var _ =
        MultiplexingClient.connectAsync(
                settings, new ClientMachine(cluster, regionIndex, /* meanPointsPerPreemption= */ 0))
            .thenAccept(connected -> client = connected);
  }

  private void sendRequests() {
    requestCount++;
    if (passesTokens && context.getNowNanos() > CUT_START_NANOS + 2 * SECOND) {
      readInNewSession(drawKeyIndex());
    } else {
      readInDefaultSession(drawKeyIndex(), options, reads);
    }
    if (requestCount % 4 == 0) {
      readInDefaultSession(drawKeyIndex(), RequestOptions.DEFAULT, defaultReads);
    } else if (requestCount % 4 == 2) {
      String key = new String(keys.get(drawKeyIndex()), ISO_8859_1);
      var _ = writeConnection.sendCommand("SET", key, Long.toString(requestCount));
    }
    if (context.getNowNanos() < TRAFFIC_END_NANOS) {
      context.events().scheduleAfter(context.drawUpTo(4 * MILLISECOND), this::sendRequests);
    }
  }

  private int drawKeyIndex() {
    return context.random().nextInt(context.drawBoolean(0.4) ? HOT_KEY_COUNT : KEY_COUNT);
  }

  private void readInDefaultSession(int keyIndex, RequestOptions readOptions, List<Read> target) {
    long minVersion = seenVersions[keyIndex];
    recordRead(
        target,
        client
            .getAsync(keys.get(keyIndex), readOptions)
            .thenApply(
                result -> {
                  if (result.getVersion() < minVersion) {
                    backwardReads.add("key " + keyIndex + ": " + result);
                  }
                  seenVersions[keyIndex] = Math.max(seenVersions[keyIndex], result.getVersion());
                  return result.getPath().getWireName();
                }));
  }

  private void readInNewSession(int keyIndex) {
    Session session = client.createSession();
    if (token != null) {
      session.importToken(token);
    }
    recordRead(
        reads,
        session
            .getAsync(keys.get(keyIndex), options)
            .thenApply(
                result -> {
                  token = session.exportToken();
                  return result.getPath().getWireName();
                }));
  }

  private void recordRead(List<Read> target, CompletableFuture<String> path) {
    long startNanos = context.getNowNanos();
    unansweredCount++;
    var _ =
        path.whenComplete(
            (name, failure) -> {
              unansweredCount--;
              target.add(
                  new Read(
                      startNanos,
                      context.getNowNanos() - startNanos,
                      failure == null,
                      failure == null ? name : failure.getCause().getMessage()));
            });
  }

  @Override
  public void startFinalRequests() {}

  @Override
  public Optional<String> findUnfinishedWork() {
    return unansweredCount == 0
        ? Optional.empty()
        : Optional.of(unansweredCount + " requests are unanswered");
  }

  @Override
  public void checkHistory() {}

  @Override
  public long getRequestCount() {
    return requestCount;
  }
}
