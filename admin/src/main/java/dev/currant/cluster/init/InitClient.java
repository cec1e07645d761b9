package dev.currant.cluster.init;

import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.PlaintextPasswordException;
import dev.currant.server.config.Topology;
import dev.currant.server.membership.InitAction;
import dev.currant.server.membership.InitState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends {@code INITSHARD} to the nodes of one cluster. */
public record InitClient(String clusterId, ClientCredentials credentials) {
  private static final int MAX_CONCURRENT_REQUESTS = 256;

  /** A node's {@code state}, or null and the {@code failure}. */
  record Reply(@Nullable InitState state, String failure) {
    /** Returns whether the node's error code shows wrong credentials, addresses or releases. */
    boolean isPermanentFailure() {
      return Stream.of("ERR ", "NOAUTH ", "NOPERM ", "WRONGPASS ").anyMatch(failure::startsWith);
    }
  }

  /**
   * Makes one attempt to create a shard that owns no slots. Does nothing if a voter has its data.
   *
   * @throws ErasedShardException if the shard has owned slots before, and no voter has its data
   */
  public void tryCreateUnusedShard(Topology topology, int shardIndex) throws ErasedShardException {
    List<Topology.Node> voters = topology.getReplicas(shardIndex);
    if (sendAction(voters, InitAction.STATUS).values().stream()
        .allMatch(reply -> reply.state != null && reply.state != InitState.HAS_DATA)) {
      if (topology.hasFormerSlots(shardIndex)) {
        throw new ErasedShardException(List.of(shardIndex));
      }
      sendAction(voters.subList(0, 1), InitAction.PREPARE);
      sendAction(voters.subList(0, 1), InitAction.CREATE);
    }
  }

  Map<Topology.Node, Reply> sendAction(List<Topology.Node> nodes, InitAction action) {
    Map<Topology.Node, Reply> replies = new LinkedHashMap<>();
    nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS, node -> Map.entry(node, requestReply(node, action))))
        .forEach(entry -> replies.put(entry.getKey(), entry.getValue()));
    return replies;
  }

  private Reply requestReply(Topology.Node node, InitAction action) {
    try {
      String line =
          NodeProbe.requestLine(
              node.getAddress(node.region()),
              credentials,
              "INITSHARD",
              clusterId,
              node.id(),
              action.name());
      return Stream.of(InitState.values())
          .filter(state -> line.equals("+" + state))
          .map(state -> new Reply(state, ""))
          .findAny()
          .orElse(new Reply(null, line.replaceFirst("^-", "").replaceAll("\\p{Cc}", "?")));
    } catch (PlaintextPasswordException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    } catch (IOException exception) {
      return new Reply(null, String.valueOf(exception.getMessage()));
    }
  }
}
