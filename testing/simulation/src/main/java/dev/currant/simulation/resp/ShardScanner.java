package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.server.config.Topology;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Scans as a cluster client with a name that ends in {@code @shard} does: one node of each shard in
 * its slot map, which can be of any age. Together, the scans must miss no key.
 */
final class ShardScanner {
  private static final long MAX_INTERVAL_NANOS = 400 * MILLISECOND;

  private final History history;
  private final SimulationContext context;
  private final ArrayDeque<Integer> remainingShards = new ArrayDeque<>();
  private final BitSet foundKeys = new BitSet();
  private long[] startVersions = {};
  private boolean mayHaveStalePage;

  ShardScanner(History history) {
    this.history = history;
    this.context = history.context;
  }

  void scheduleTraffic() {
    ServerScenario scenario = history.cluster.getScenario();
    long dueNanos =
        scenario.skipIdleInterval(context.getNowNanos() + context.drawUpTo(MAX_INTERVAL_NANOS));
    if (dueNanos < scenario.trafficEndNanos) {
      context.events().scheduleAt(dueNanos, this::startScan);
    }
  }

  private void startScan() {
    List<Topology> topologies = history.cluster.listTopologies();
    Topology topology = topologies.get(context.random().nextInt(topologies.size()));
    remainingShards.clear();
    IntStream.range(0, topology.shards().size())
        .filter(topology::hasSlots)
        .forEach(context.drawBoolean(0.5) ? remainingShards::addFirst : remainingShards::addLast);
    foundKeys.clear();
    mayHaveStalePage = false;
    startVersions = history.copyAcknowledgedVersions();
    scanNextShard();
  }

  private void scanNextShard() {
    int nodeIndex = context.random().nextInt(history.cluster.getScenario().replicas.getNodeCount());
    RecordedConnection connection =
        history.openConnection(history.cluster.getMachine(remainingShards.remove(), nodeIndex));
    Command emptyScan = new Command("SCAN").addArguments(0, "TYPE", "hash");
    connection.addCommand(
        emptyScan,
        reply -> {
          if (!reply.isError() && !reply.getElement(1).elements().isEmpty()) {
            throw new Violation("SCAN", "all values are strings: " + emptyScan);
          }
        });
    connection.addCommand(new Command("CLIENT").addArguments("SETNAME", "indexer@shard"), _ -> {});
    requestPage(connection, 0);
  }

  private void requestPage(RecordedConnection connection, long cursor) {
    Command command =
        new Command("SCAN").addArguments(cursor, "COUNT", 1 + context.random().nextInt(20));
    connection.addCommand(
        command,
        reply -> {
          if (reply.isError()) {
            connection.closeConnection();
            scheduleTraffic();
          } else {
            receivePage(command);
          }
        });
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }

  private void receivePage(Command command) {
    mayHaveStalePage |= command.precedesStopDetection;
    command
        .reply
        .getElement(1)
        .elements()
        .forEach(key -> foundKeys.set(history.keys.indexOf(key.getText())));
    long nextCursor = command.reply.getElement(0).parseNumber();
    if (nextCursor != 0) {
      requestPage(command.getConnection(), nextCursor);
      return;
    }
    command.getConnection().closeConnection();
    if (!remainingShards.isEmpty()) {
      scanNextShard();
      return;
    }
    BitSet missingKeys = history.findKeysPresentSince(startVersions);
    missingKeys.andNot(foundKeys);
    if (!missingKeys.isEmpty() && !mayHaveStalePage) {
      throw new Violation("SCAN", "keys %s are missing after %s".formatted(missingKeys, command));
    }
    scheduleTraffic();
  }
}
