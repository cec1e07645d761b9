package dev.currant.simulation.resp;

import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A stock client's connection to a node of its own region. */
public final class PlainConnection {
  private final RespConnection connection;

  public PlainConnection(ServerCluster cluster, ServerMachine node) {
    connection =
        new RespConnection(
            cluster.getTcpNetwork().addHost(node.getRegionIndex()).connect(node.getAddress()));
  }

  /** The result is the reply's text, or null for nil. It fails on an error reply. */
  public CompletableFuture<String> sendCommand(String... arguments) {
    CompletableFuture<String> result = new CompletableFuture<>();
    connection.addCommand(
        List.of(arguments),
        /* tagged= */ false,
        reply -> {
          if (reply.isError()) {
            result.completeExceptionally(new IllegalStateException(reply.getText()));
          } else {
            result.complete(reply.text());
          }
        });
    connection.flushCommands();
    return result;
  }
}
