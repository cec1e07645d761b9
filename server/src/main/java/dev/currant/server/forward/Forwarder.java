package dev.currant.server.forward;

import dev.currant.protocol.WriteFence;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Topology;
import dev.currant.server.security.PeerTls;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forwards requests to other nodes. Each shard has one router on one I/O thread, so this node has
 * at most one connection to any other. Thread-safe.
 */
public final class Forwarder {
  private final List<ShardRouter> routers = new ArrayList<>();

  /** Without {@code tls}, the connections are plaintext. */
  public Forwarder(NodeConfig config, List<EventLoop> eventLoops, @Nullable PeerTls tls) {
    Topology.Node localNode = config.getNode();
    String clusterId = config.getTopology().clusterId();
    for (int shardIndex = 0; shardIndex < config.getTopology().shards().size(); shardIndex++) {
      List<Topology.Node> targets = new ArrayList<>(config.getTopology().getReplicas(shardIndex));
      targets.remove(localNode);
      EventLoop eventLoop = eventLoops.get(shardIndex % eventLoops.size());
      routers.add(
          new ShardRouter(eventLoop, clusterId, shardIndex, localNode.region(), targets, tls));
    }
  }

  public void updateTargets(NodeConfig config) {
    routers.forEach(
        router -> router.updateTargets(config.getTopology(), config.getNode().region()));
  }

  /** Other threads than the shard's router may call only the fence's thread-safe methods. */
  public WriteFence getWriteFence(int shardIndex) {
    return routers.get(shardIndex).writeFence;
  }

  /** Requests that one thread submits for a shard are routed in order. */
  public void forwardRequest(int shardIndex, ForwardedRequest request) {
    routers.get(shardIndex).submitRequest(request);
  }
}
