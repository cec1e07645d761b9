package dev.currant.simulation.update;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.simulation.check.UpdateCheck;
import dev.currant.simulation.resp.RespConnection;
import dev.currant.simulation.resp.RespValue;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerMachine;
import dev.currant.simulation.tcp.TcpHost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP client of one node, which forwards some of its commands. */
final class PipelineUpdater {
  private final UpdateHistory history;
  private final ServerMachine node;
  private final TcpHost host;
  private @Nullable RespConnection connection;
  private int sessionId;

  PipelineUpdater(ServerCluster cluster, UpdateHistory history, ServerMachine node) {
    this.history = history;
    this.node = node;
    this.host = cluster.getTcpNetwork().addHost(node.getRegionIndex());
  }

  void sendPipeline(int keyIndex, int commandCount, boolean tagged) {
    if (connection == null || !connection.acceptsCommands()) {
      connection = new RespConnection(host.connect(node.getAddress()));
      sessionId = history.createSessionId();
    }

    for (int index = 0; index < commandCount; index++) {
      UpdateHistory.Request request =
          history.drawRequest(keyIndex, tagged ? UpdateCheck.NO_SESSION : sessionId);
      connection.addCommand(createCommand(request), tagged, reply -> recordReply(request, reply));
    }
    connection.flushCommands();
  }

  /** Ends the wait for a machine that lost power, and so never closed its connections. */
  void closeIfOrphaned() {
    if (connection != null && !connection.isIdle() && node.hasCrashedSilently()) {
      connection.closeConnection();
    }
  }

  private static List<String> createCommand(UpdateHistory.Request request) {
    String key = new String(request.getKey(), ISO_8859_1);
    String value = new String(request.getValue(), ISO_8859_1);
    return switch (request.kind) {
      case UPDATE -> List.of("CUPDATE", "3", "GETSET", key, value);
      case WRITE -> List.of("CSET", key, value);
      default -> List.of("CGET", key, "CONFIDENCE", "0");
    };
  }

  private static void recordReply(UpdateHistory.Request request, RespValue reply) {
    if (reply.isError()) {
      request.recordError(reply.getText());
    } else if (request.kind == UpdateCheck.Kind.WRITE) {
      request.recordReply(null, reply.getElement(0).parseVersion());
    } else {
      request.recordReply(reply.getElement(0).text(), reply.getElement(1).parseVersion());
    }
  }
}
