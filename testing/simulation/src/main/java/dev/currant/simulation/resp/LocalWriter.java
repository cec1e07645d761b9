package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerMachine;
import java.util.List;

/**
 * Writes one key in bursts of tagged {@code LOCAL} commands, without waiting for the replies. It
 * keeps the first slot map, so its node must forward the writes in order once the slot has moved.
 */
final class LocalWriter {
  private static final long MEAN_INTERVAL_NANOS = 40 * MILLISECOND;
  private static final int MAX_BURST_LENGTH = 3;

  private final History history;
  private final SimulationContext context;
  private final NodeConnections connections;
  private final int keyIndex;
  private final ServerMachine node;

  LocalWriter(History history) {
    this.history = history;
    this.context = history.context;
    this.connections = new NodeConnections(history, /* sendsClock= */ true);
    this.keyIndex = context.random().nextInt(history.keys.size()) & ~1;
    ServerCluster cluster = history.cluster;
    this.node =
        cluster.getMachine(
            cluster.getReplicas().getOwner(keyIndex).getIndex(),
            context.random().nextInt(cluster.getScenario().replicas.replicaCount));
  }

  void scheduleTraffic() {
    ServerScenario scenario = history.cluster.getScenario();
    long intervalNanos =
        MEAN_INTERVAL_NANOS / (history.cluster.getReplicas().isMoving(keyIndex) ? 4 : 1);
    long dueNanos =
        scenario.skipIdleInterval(context.getNowNanos() + context.drawUpTo(2 * intervalNanos));
    if (dueNanos < scenario.trafficEndNanos) {
      context.events().scheduleAt(dueNanos, this::sendBurst);
    }
  }

  private void sendBurst() {
    RecordedConnection connection = connections.getConnection(node);
    for (int count = 1 + context.random().nextInt(MAX_BURST_LENGTH); count > 0; count--) {
      Command write = new Command("CSET");
      write.tagged = true;
      write.local = true;
      connection.addKeyCommand(write, List.of(keyIndex), () -> {});
    }
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
    scheduleTraffic();
  }
}
