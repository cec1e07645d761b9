package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerFault;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerMachine;

/** Sends {@code MERGETOPOLOGY} after each change, and the scenario's {@code FORCERECOVERY}. */
public final class Operator {
  private final History history;
  private final SimulationContext context;

  Operator(History history) {
    this.history = history;
    this.context = history.context;
  }

  /** Sends each topology of a run whose workload has no {@link History}. */
  public static void startOperator(
      ServerCluster cluster, ServerFaultInjector faults, CommitLog commits) {
    new Operator(new History(cluster, faults, commits)).followTopologies(() -> {});
  }

  void followTopologies(Runnable changeListener) {
    history.cluster.setTopologyListener(
        () -> {
          publishTopology();
          changeListener.run();
        });
    if (history.cluster.getScenario().layout == ServerScenario.Layout.ADDED_SHARD) {
      publishTopology();
    }
  }

  private void publishTopology() {
    Topology topology = history.cluster.getTopology();
    String text = TopologyFile.formatTopology(topology);
    history.cluster.listMachines().stream()
        .filter(node -> node.getNodeIndex() != history.cluster.getScenario().omittedNodeIndex)
        .forEach(node -> scheduleAttempt(node, topology, text));
  }

  private void scheduleAttempt(ServerMachine node, Topology topology, String text) {
    Runnable attempt =
        () -> {
          RecordedConnection connection = history.openConnection(node);
          connection.addCommand(
              new Command("MERGETOPOLOGY").addArguments(text),
              reply -> {
                connection.closeConnection();
                if (reply.getErrorName().equals("UNAVAILABLE")
                    && !history.cluster.getScenario().hasFault(ServerFault.Kind.REPLACEMENT)
                    && node.isReady()
                    && node.getTopologyVersion() < topology.topologyVersion()) {
                  throw new Violation("TOPOLOGY", node + " kept an old slot map after " + reply);
                }
                if (reply.isError() && topology.equals(history.cluster.getTopology())) {
                  scheduleAttempt(node, topology, text);
                }
              });
          connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
        };
    context
        .events()
        .scheduleAfter(
            Durations.drawLogUniform(context.random(), MILLISECOND, 500 * MILLISECOND), attempt);
  }

  void scheduleForcedRecovery(ServerFault fault) {
    ServerMachine node = history.cluster.getMachine(fault.shardIndex(), fault.nodeIndex());
    context.events().scheduleAt(fault.startNanos(), () -> forceRecovery(node));
    context
        .events()
        .scheduleAt(
            fault.getEndNanos(),
            () -> {
              if (!node.isReady()) {
                throw new Violation(
                    "FORCED_RECOVERY", node + " is not ready: " + node.describeStatus());
              }
            });
  }

  private void forceRecovery(ServerMachine node) {
    RecordedConnection connection = history.openConnection(node);
    connection.addCommand(
        new Command("FORCERECOVERY"),
        reply -> {
          connection.closeConnection();
          if (reply.isError()) {
            context.events().scheduleAfter(50 * MILLISECOND, () -> forceRecovery(node));
          }
        });
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }
}
