package dev.currant.simulation.resp;

import dev.currant.simulation.server.ServerMachine;
import java.util.HashMap;
import java.util.Map;

/** One client's connections, at most one to each node. */
final class NodeConnections {
  private final History history;
  private final boolean sendsClock;
  private final Map<ServerMachine, RecordedConnection> connectionsByNode = new HashMap<>();

  NodeConnections(History history, boolean sendsClock) {
    this.history = history;
    this.sendsClock = sendsClock;
  }

  /** Returns the connection to {@code node}, or a new one if that has ended. */
  RecordedConnection getConnection(ServerMachine node) {
    RecordedConnection connection = connectionsByNode.get(node);
    if (connection == null || !connection.acceptsCommands()) {
      connection = history.openConnection(node);
      connection.sendsClock = sendsClock;
      connectionsByNode.put(node, connection);
    }
    return connection;
  }
}
