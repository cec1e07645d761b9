package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.server.ServerMachine;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reacts to a reply at once, with a command on the same key at another node. Random arrivals would
 * rarely fall into the few milliseconds in which two copies disagree.
 */
final class FollowUps {
  private static final double READ_PROBABILITY = 0.3;
  private static final double INSTALL_READ_PROBABILITY = 0.1;
  private static final long MIN_INSTALL_READ_INTERVAL_NANOS = 10 * MILLISECOND;

  private final History history;
  private final SimulationContext context;
  private final NodeConnections connections;
  private long nextInstallReadNanos;

  FollowUps(History history) {
    this.history = history;
    this.context = history.context;
    this.connections = new NodeConnections(history, /* sendsClock= */ context.drawBoolean(0.5));
  }

  void observeReply(Command answered, int keyIndex) {
    if (!hasTraffic()) {
      return;
    }
    String errorName = answered.reply.getErrorName();
    if (errorName.isEmpty() && context.drawBoolean(READ_PROBABILITY)) {
      context.events().scheduleAfter(0, () -> sendCommand(drawRead(answered), answered, keyIndex));
    } else if (answered.isWrite() && (errorName.equals("UNKNOWN") || errorName.equals("CLOSED"))) {
      long delayNanos = errorName.equals("CLOSED") ? OrderRule.CLOSE_DELAY_NANOS : 0;
      context
          .events()
          .scheduleAfter(delayNanos, () -> sendCommand(new Command("CSET"), answered, keyIndex));
    }
  }

  /** Reads a row that a replica has just installed, and then reads it again in the same region. */
  void observeInstall(int keyIndex) {
    if (hasTraffic()
        && context.getNowNanos() >= nextInstallReadNanos
        && context.drawBoolean(INSTALL_READ_PROBABILITY)) {
      nextInstallReadNanos = context.getNowNanos() + MIN_INSTALL_READ_INTERVAL_NANOS;
      context.events().scheduleAfter(0, () -> readTwiceInRegion(keyIndex));
    }
  }

  /** Counts the keys at every node, while the nodes disagree about a step of a move. */
  void countKeysEverywhere() {
    for (ServerMachine node : history.cluster.listMachines()) {
      RecordedConnection connection = connections.getConnection(node);
      new KeyCountCheck(history).addCommand(connection, new Command("DBSIZE"));
      connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
    }
  }

  private void readTwiceInRegion(int keyIndex) {
    int regionIndex = history.drawNode().getRegionIndex();
    boolean deletes = context.drawBoolean(history.cluster.getScenario().replicas.deleteProbability);
    Command secondRead =
        new Command(
            context.drawElement(deletes ? Command.PLAIN_DELETE_NAMES : List.of("GET", "EXISTS")));
    sendOnNewConnection(
        new Command("GET"),
        regionIndex,
        keyIndex,
        () -> sendOnNewConnection(secondRead, regionIndex, keyIndex, () -> {}));
  }

  private void sendOnNewConnection(
      Command command, int regionIndex, int keyIndex, Runnable onReply) {
    RecordedConnection connection = history.openConnection(drawNodeInRegion(regionIndex));
    connection.addKeyCommand(
        command,
        List.of(keyIndex),
        () -> {
          connection.closeConnection();
          onReply.run();
        });
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }

  private ServerMachine drawNodeInRegion(int regionIndex) {
    return Stream.generate(history::drawNode)
        .filter(node -> node.getRegionIndex() == regionIndex)
        .findFirst()
        .orElseThrow();
  }

  private boolean hasTraffic() {
    return context.getNowNanos() < history.cluster.getScenario().trafficEndNanos;
  }

  /** Reads in the region of a stopped node while its watermarks from before the stop seem valid. */
  void scheduleReadsAfterStop(Fault stop) {
    for (int count = 0; count < 10; count++) {
      context
          .events()
          .scheduleAt(
              stop.getEndNanos() + context.drawUpTo(2 * MILLISECOND),
              () -> {
                Command read = new Command(context.drawBoolean(0.5) ? "CSCAN" : "CGET");
                read.quorum = context.drawBoolean(0.5);
                ServerMachine node =
                    history.cluster.getMachine(
                        history.drawNode().getShardIndex(), stop.nodeIndex());
                sendCommand(read, node, context.random().nextInt(history.keys.size()));
              });
    }
  }

  private Command drawRead(Command answered) {
    if (answered.session == null
        && context.drawBoolean(history.cluster.getScenario().replicas.deleteProbability / 2)) {
      return new Command(context.drawElement(Command.PLAIN_DELETE_NAMES));
    }
    Command read = new Command(context.drawBoolean(0.2) ? "CSCAN" : "CGET");
    read.session = answered.session;
    read.variesConfidence = true;
    read.deadlineMillis = context.drawBoolean(0.1) ? 200 : 0;
    read.quorum = context.drawBoolean(0.1);
    read.zeroConfidence = read.session != null && read.name.equals("CGET");
    return read;
  }

  private void sendCommand(Command command, Command answered, int keyIndex) {
    ServerMachine node =
        context.drawBoolean(0.5)
            ? drawNodeInRegion(answered.getConnection().node.getRegionIndex())
            : history.drawNode();
    sendCommand(command, node, keyIndex);
  }

  private void sendCommand(Command command, ServerMachine node, int keyIndex) {
    RecordedConnection connection = connections.getConnection(node);
    // An untagged command could wait behind the earlier ones.
    command.tagged = command.takesOptions() && !connection.isIdle();
    command.monotonic = command.tagged && !command.isWrite() && command.session == null;
    if (command.name.equals("CSCAN")) {
      connection.addScan(command, history.keyPositions.get(keyIndex), 1, () -> {});
    } else {
      connection.addKeyCommand(command, List.of(keyIndex), () -> {});
    }
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }
}
