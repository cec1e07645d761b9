package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.simulation.ServerSimulation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.scenario.ServerScenarioGenerator;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerMachine;
import dev.currant.simulation.server.ServerWorkload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under the faults of a seed, {@code DELIFEQ} counts each creation of a key exactly once. */
final class DeleteSeedTest {
  private static final int SEED_COUNT = 24;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void creationsAndDeletionsAlternate(long seed) {
    ServerScenario scenario = ServerScenarioGenerator.generateScenario(seed);
    scenario.replicas.initialFeatureLevel = FeatureLevel.NEWEST;
    scenario.replicas.finalizationNanos = Long.MAX_VALUE;

    assertThat(ServerSimulation.runWorkload(scenario, DeleteWorkload::new).violations()).isEmpty();
  }

  /** Sends {@code SETNX} and {@code DELIFEQ} of one key to all nodes. */
  private static final class DeleteWorkload implements ServerWorkload {
    private static final Set<String> DEFINITE_ERRORS = Set.of("UNAVAILABLE", "BUSY");
    private static final long MAX_INTERVAL_NANOS = 20 * MILLISECOND;

    private final ServerCluster cluster;
    private final SimulationContext context;
    private final String key;
    private final Map<ServerMachine, RespConnection> connections = new LinkedHashMap<>();
    private final List<RespValue> creations = new ArrayList<>();
    private final List<RespValue> deletions = new ArrayList<>();
    private int requestCount;

    DeleteWorkload(ServerCluster cluster, ServerFaultInjector faults) {
      this.cluster = cluster;
      this.context = cluster.getContext();
      this.key = new String(cluster.getReplicas().getShard(0).getKeySpace().getKey(0), ISO_8859_1);
      Operator.startOperator(cluster, faults, new CommitLog(context, /* keyCount= */ 0));
    }

    @Override
    public void scheduleTraffic() {
      for (long timeNanos = 0;
          timeNanos < cluster.getScenario().trafficEndNanos;
          timeNanos += context.random().nextLong(MAX_INTERVAL_NANOS)) {
        context.events().scheduleAt(timeNanos, this::sendCommand);
      }
    }

    private void sendCommand() {
      ServerMachine node = context.drawElement(cluster.listMachines());
      RespConnection connection = connections.get(node);
      if (connection == null || !connection.acceptsCommands()) {
        connection =
            new RespConnection(
                cluster.getTcpNetwork().addHost(node.getRegionIndex()).connect(node.getAddress()));
        connections.put(node, connection);
      }
      requestCount++;
      if (context.drawBoolean(0.5)) {
        connection.addCommand(List.of("SETNX", key, "value"), /* tagged= */ false, creations::add);
      } else {
        connection.addCommand(
            List.of("DELIFEQ", key, "value"), /* tagged= */ false, deletions::add);
      }
      connection.flushCommands();
    }

    @Override
    public void startFinalRequests() {
      // A machine that lost power never closed its connections.
      connections.forEach(
          (node, connection) -> {
            if (!connection.isIdle() && node.hasCrashedSilently()) {
              connection.closeConnection();
            }
          });
    }

    @Override
    public Optional<String> findUnfinishedWork() {
      int openCount = requestCount - creations.size() - deletions.size();
      return openCount == 0 ? Optional.empty() : Optional.of(openCount + " requests have no reply");
    }

    @Override
    public void checkHistory() {
      assertThat(countApplied(deletions))
          .isBetween(
              countApplied(creations) - countUnknown(deletions) - 1,
              countApplied(creations) + countUnknown(creations));
    }

    private static long countApplied(List<RespValue> replies) {
      return replies.stream().filter(reply -> !reply.isError() && reply.parseNumber() == 1).count();
    }

    private static long countUnknown(List<RespValue> replies) {
      return replies.stream()
          .filter(reply -> reply.isError() && !DEFINITE_ERRORS.contains(reply.getErrorName()))
          .count();
    }

    @Override
    public long getRequestCount() {
      return requestCount;
    }
  }
}
