package dev.currant.cluster.reshard;

import dev.currant.server.config.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Where a cluster's nodes run: on this machine, or on hosts that an operator manages. */
public interface ShardHosts {
  /**
   * Returns the nodes of the shards that {@code topology} lacks to have {@code shardCount}, which
   * may be none. Changes nothing.
   *
   * @throws IllegalArgumentException if the user's options do not fit these shards
   */
  List<Topology.Node> planNodes(Topology topology, int shardCount) throws IOException;

  /** Makes the cluster's files, and the processes if it manages them, match. Idempotent. */
  void applyTopology(Topology topology) throws IOException;

  /** Tells the operator how to start {@code node}, unless it is known to be starting. */
  Optional<String> describeStart(Topology.Node node) throws IOException;
}
