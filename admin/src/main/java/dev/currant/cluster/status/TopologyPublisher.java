package dev.currant.cluster.status;

import dev.currant.cluster.process.Polling;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.membership.TopologyExchange;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Exchanges a topology with the nodes of a running cluster. */
public record TopologyPublisher(ClientCredentials credentials) {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_CONCURRENT_EXCHANGES = 256;

  /** The reply of one node: its {@code topology}, or null and the {@code failure}. */
  public record Exchange(Topology.Node node, @Nullable Topology topology, String failure) {}

  public static void requireClusterSecret(NodeSettings settings) {
    if (settings.isNone(Setting.CLUSTER_SECRET_FILE)) {
      throw new IllegalArgumentException(
          "a change to the nodes of a running cluster needs cluster_secret_file, to shut former nodes out");
    }
  }

  /** Returns {@code topology} with the changes that any node reported. */
  public static Topology mergeReplies(Topology topology, List<Exchange> exchanges) {
    Topology merged = topology;
    for (Exchange exchange : exchanges) {
      merged = exchange.topology() == null ? merged : merged.mergeChanges(exchange.topology());
    }
    return merged;
  }

  /** Sends {@code topology} to all of its nodes, and returns the failures by node id. */
  public Map<String, String> publishTopology(Topology topology) {
    Map<String, String> failures = new TreeMap<>();
    for (Exchange exchange : exchangeWithNodes(topology)) {
      if (exchange.topology() == null) {
        failures.put(exchange.node().id(), exchange.failure());
      }
    }
    return failures;
  }

  public List<Exchange> exchangeWithNodes(Topology topology) {
    return exchangeWithNodes(topology.listAllNodes(), topology);
  }

  /**
   * Returns {@code topology} with the changes that a majority of the voters of shard 0 know, once
   * they have stored it. Repeats the exchange for up to {@code timeout}.
   */
  public Topology exchangeWithMajority(Topology topology, Duration timeout) throws IOException {
    List<Topology.Node> voters = topology.getReplicas(0);
    List<Exchange> exchanges = new ArrayList<>();
    Polling.Condition hasMajorityOrNewVoters =
        () -> {
          exchanges.clear();
          exchanges.addAll(exchangeWithNodes(voters, topology));
          if (exchanges.stream().anyMatch(exchange -> exchange.topology() == null)) {
            exchanges.replaceAll(this::requireRecoveredNode);
          }
          return 2 * exchanges.stream().filter(exchange -> exchange.topology() != null).count()
                  > voters.size()
              || !mergeReplies(topology, exchanges).getReplicas(0).equals(voters);
        };
    if (!Polling.waitUntil(hasMajorityOrNewVoters, timeout)) {
      throw new IOException(
          "no majority of shard 0 confirmed the topology: "
              + exchanges.stream()
                  .filter(exchange -> exchange.topology() == null)
                  .map(exchange -> exchange.node().id() + ": " + exchange.failure())
                  .toList());
    }
    Topology merged = mergeReplies(topology, exchanges);
    return merged.getReplicas(0).equals(voters) ? merged : exchangeWithMajority(merged, timeout);
  }

  /** A voter on an old or empty disk may have lost what it stored together with an absent one. */
  private Exchange requireRecoveredNode(Exchange exchange) {
    if (exchange.topology() == null) {
      return exchange;
    }
    Topology.Node node = exchange.node();
    NodeStatus status = NodeProbe.probeNode(node.id(), node.getAddress(node.region()), credentials);
    return status.info().getOrDefault("replica_state", "").matches("voting|serving")
        ? exchange
        : new Exchange(node, null, "it has not caught up: " + status.detail());
  }

  public List<Exchange> exchangeWithNodes(List<Topology.Node> nodes, Topology topology) {
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_EXCHANGES, node -> exchangeWithNode(node, topology)))
        .toList();
  }

  public Exchange exchangeWithNode(Topology.Node node, Topology topology) {
    try (Socket socket = credentials.openSocket(node.getAddress(node.region()), TIMEOUT_MILLIS)) {
      return new Exchange(
          node,
          TopologyExchange.exchangeTopology(socket, credentials.formatAuthCommand(), topology),
          "");
    } catch (IOException exception) {
      return new Exchange(node, null, String.valueOf(exception.getMessage()));
    }
  }
}
