package dev.currant.bench;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.server.config.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Compares the digests of each shard's replicas, which cover every key, version and value. */
public final class ReplicaComparison {
  /** Writes with an unknown outcome may still be spreading for this long. */
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  /** Every write's deadline has passed after this long, so that final reads follow all of them. */
  private static final double WRITE_DRAIN_SECONDS = 1.5;

  private ReplicaComparison() {}

  /**
   * Returns the number of shards whose replicas differ, or null if the scenario does not compare
   * them. Call it after the last write, and before the final reads, which would repair.
   */
  public static @Nullable Integer compareReplicas(
      Scenario scenario, Deployment deployment, ProgressLog progress) throws InterruptedException {
    Timeline.sleepSeconds(WRITE_DRAIN_SECONDS);
    if (!scenario.comparesReplicas()) {
      return null;
    }
    progress.printLine("comparing the replicas");
    int differingShardCount = countDifferingShards(deployment, progress);
    progress.printLine("shards whose replicas differ: %d", differingShardCount);
    return differingShardCount;
  }

  private static int countDifferingShards(Deployment deployment, ProgressLog progress)
      throws InterruptedException {
    List<Topology.Node> nodes = deployment.readTopology().listAllNodes();
    long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
    while (true) {
      boolean isLastAttempt = System.nanoTime() - deadlineNanos > 0;
      Set<Map.Entry<Integer, String>> shardDigests =
          nodes.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      nodes.size(),
                      node -> Map.entry(node.shard(), requestDigest(deployment, node, progress))))
              .collect(Collectors.toSet());
      Set<Integer> seenShards = new HashSet<>();
      Set<Integer> differingShards = new HashSet<>();
      for (Map.Entry<Integer, String> shardDigest : shardDigests) {
        if (!seenShards.add(shardDigest.getKey())) {
          differingShards.add(shardDigest.getKey());
        }
      }
      if (differingShards.isEmpty() || isLastAttempt) {
        return differingShards.size();
      }
      nodes = nodes.stream().filter(node -> differingShards.contains(node.shard())).toList();
      Timeline.sleepSeconds(1);
    }
  }

  /** A node without a digest differs from its peers, which leaves the run its other results. */
  private static String requestDigest(
      Deployment deployment, Topology.Node node, ProgressLog progress) {
    try {
      return deployment.requestDigest(node);
    } catch (IOException exception) {
      String failure = "no digest from " + node.id() + ": " + exception;
      progress.printLine("%s", failure);
      return failure;
    }
  }
}
