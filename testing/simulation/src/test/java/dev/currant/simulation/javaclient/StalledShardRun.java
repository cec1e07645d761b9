package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.ServerSimulation;
import dev.currant.simulation.javaclient.SlowNodeRun.Outcomes;
import dev.currant.simulation.resp.PlainConnection;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerWorkload;
import dev.currant.simulation.storage.KeySpace;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures plain reads on one shared connection to each member of a shard, on virtual time, while
 * every voter coordinates writes. A read counts unless a fault stops its own node.
 */
final class StalledShardRun implements ServerWorkload {
  static final long FAULT_START_NANOS = 4 * SECOND;
  private static final long TRAFFIC_START_NANOS = 2 * SECOND;
  private static final long READ_LIMIT_NANOS = 10 * MILLISECOND;
  private static final int VOTER_COUNT = 3;
  private static final int KEY_COUNT = 200;
  private static final int READS_PER_WRITE = 5;
  private static final double HOT_KEY_READ_SHARE = 0.1;

  final Outcomes reads = new Outcomes();

  /** By region. */
  final List<Outcomes> writes = List.of(new Outcomes(), new Outcomes(), new Outcomes());

  final Scenario replicas;

  private final ServerScenario scenario;
  private final int memberCount;
  private final List<String> keys;
  private final List<PlainConnection> readConnections = new ArrayList<>();
  private final List<PlainConnection> writeConnections = new ArrayList<>();
  private ServerCluster cluster;
  private SimulationContext context;
  private long roundCount;
  private int unansweredCount;

  StalledShardRun(long seed, boolean hasReadReplicas, long trafficEndNanos) {
    replicas = new Scenario(seed, VOTER_COUNT, 2);
    replicas.setRoundTripsMillis(12, 70, 62);
    replicas.keyCount = KEY_COUNT;
    IntStream.range(0, hasReadReplicas ? VOTER_COUNT : 0).forEach(replicas::addReadReplica);
    memberCount = (hasReadReplicas ? 2 : 1) * VOTER_COUNT;
    scenario = new ServerScenario(replicas);
    scenario.layout = ServerScenario.Layout.ONE_SHARD;
    scenario.ioThreadCount = 1;
    scenario.trafficEndNanos = trafficEndNanos;
    keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(new KeySpace(replicas.longKeys, replicas.keySuffix)::getKey)
            .map(key -> new String(key, StandardCharsets.ISO_8859_1))
            .toList();
  }

  /** Freezes one random member at a time for 5 to 100 ms, with gaps of up to the given time. */
  void addRandomStalls(SplittableRandom random, long maxGapNanos) {
    for (long startNanos = FAULT_START_NANOS; startNanos < scenario.trafficEndNanos; ) {
      long durationNanos = random.nextLong(5 * MILLISECOND, 100 * MILLISECOND);
      replicas.faults.add(
          new Fault(FaultKind.FREEZE, startNanos, durationNanos, random.nextInt(memberCount)));
      startNanos += durationNanos + random.nextLong(maxGapNanos);
    }
  }

  /** Returns the violations. */
  List<String> runTraffic() {
    return ServerSimulation.runWorkload(
            scenario,
            (newCluster, _) -> {
              cluster = newCluster;
              context = cluster.getContext();
              return this;
            })
        .violations();
  }

  @Override
  public void scheduleTraffic() {
    context.events().scheduleAt(SECOND, this::connectClients);
    context.events().scheduleAt(TRAFFIC_START_NANOS, this::sendRequests);
  }

  private void connectClients() {
    for (int memberId = 0; memberId < memberCount; memberId++) {
      readConnections.add(new PlainConnection(cluster, cluster.getMachine(0, memberId)));
      if (memberId < VOTER_COUNT) {
        writeConnections.add(new PlainConnection(cluster, cluster.getMachine(0, memberId)));
      }
    }
  }

  /** Half of the writes are of the hot key. */
  private void sendRequests() {
    roundCount++;
    for (int memberId = 0; memberId < memberCount; memberId++) {
      if (hasCrashed(memberId)) {
        continue;
      }
      recordOutcome(
          reads,
          memberId,
          readConnections.get(memberId).sendCommand("GET", drawKey(HOT_KEY_READ_SHARE)));
      if (roundCount % READS_PER_WRITE == memberId && memberId < VOTER_COUNT) {
        recordOutcome(
            writes.get(memberId),
            memberId,
            writeConnections.get(memberId).sendCommand("SET", drawKey(0.5), "" + roundCount));
      }
    }
    if (context.getNowNanos() < scenario.trafficEndNanos) {
      context.events().scheduleAfter(context.drawUpTo(2 * MILLISECOND), this::sendRequests);
    }
  }

  private String drawKey(double hotKeyShare) {
    return keys.get(context.drawBoolean(hotKeyShare) ? 0 : context.random().nextInt(1, KEY_COUNT));
  }

  /** No connection is opened again. */
  private boolean hasCrashed(int memberId) {
    return replicas.faults.stream()
        .anyMatch(
            fault ->
                fault.kind() == FaultKind.CRASH
                    && fault.nodeIndex() == memberId
                    && fault.startNanos() < context.getNowNanos() + SECOND);
  }

  private boolean isStopped(int memberId, long startNanos) {
    return replicas.faults.stream()
        .anyMatch(
            fault ->
                fault.kind() != FaultKind.THROTTLED_DISK
                    && fault.nodeIndex() == memberId
                    && fault.startNanos() < startNanos + READ_LIMIT_NANOS
                    && fault.getEndNanos() > startNanos);
  }

  private void recordOutcome(Outcomes outcomes, int memberId, CompletableFuture<?> result) {
    long startNanos = context.getNowNanos();
    boolean isMeasured = startNanos >= FAULT_START_NANOS && !isStopped(memberId, startNanos);
    unansweredCount++;
    var _ =
        result.whenComplete(
            (_, failure) -> {
              unansweredCount--;
              if (isMeasured) {
                outcomes.latenciesNanos.add(context.getNowNanos() - startNanos);
              }
              if (isMeasured && failure != null) {
                outcomes.errors.add(startNanos / MILLISECOND + " ms: " + failure.getMessage());
              }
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
    return roundCount * memberCount;
  }
}
