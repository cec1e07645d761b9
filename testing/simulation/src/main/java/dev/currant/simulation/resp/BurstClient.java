package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.scenario.Fault;
import dev.currant.simulation.server.ServerMachine;
import java.util.List;

/**
 * Keeps one connection under backpressure around a pause of its node: each pipeline has more
 * waiting reads than the node starts in one turn, and then a write. The node must take those writes
 * again soon after the pause.
 */
final class BurstClient {
  private static final int READ_COUNT = 70;
  private static final long INTERVAL_NANOS = 40 * MILLISECOND;

  private final History history;
  private final NodeConnections connections;
  private final ServerMachine node;

  BurstClient(History history, ServerMachine node) {
    this.history = history;
    this.connections = new NodeConnections(history, /* sendsClock= */ false);
    this.node = node;
  }

  void scheduleTraffic(Fault pause) {
    EventQueue events = history.context.events();
    events.scheduleAt(pause.startNanos() - INTERVAL_NANOS, this::sendPipeline);
    for (long offsetNanos = -INTERVAL_NANOS;
        offsetNanos < 3 * SECOND / 2;
        offsetNanos += INTERVAL_NANOS) {
      events.scheduleAt(pause.getEndNanos() + offsetNanos, this::sendPipeline);
    }
  }

  private void sendPipeline() {
    RecordedConnection connection = connections.getConnection(node);
    for (int index = 0; index <= READ_COUNT; index++) {
      Command command = new Command(index < READ_COUNT ? "CGET" : "CSET");
      command.tagged = true;
      command.quorum = !command.isWrite();
      connection.addKeyCommand(command, List.of(0), () -> {});
    }
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }
}
