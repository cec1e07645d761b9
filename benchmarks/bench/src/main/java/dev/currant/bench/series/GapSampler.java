package dev.currant.bench.series;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.server.config.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads each node's {@code gap_ms} once per interval, apart from the measured clients. Each node
 * has its own thread, which owns that node's series until {@link #stopSampling}, so a frozen node
 * delays only its own samples.
 */
public final class GapSampler {
  private final Function<Topology.Node, NodeStatus> probe;
  private final Timeline timeline;
  private final List<GapSeries> series = new ArrayList<>();
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private volatile boolean isStopped;

  /** Creates a sampler whose {@code probe} must return within a timeout. */
  public GapSampler(Function<Topology.Node, NodeStatus> probe, Timeline timeline) {
    this.probe = probe;
    this.timeline = timeline;
  }

  /** Samples the nodes of the first {@code maxShardCount} shards. */
  public void startSampling(Topology topology, int maxShardCount, TaskGroup tasks) {
    for (Topology.Node node :
        topology.listAllNodes().stream().filter(node -> node.shard() < maxShardCount).toList()) {
      int regionIndex = topology.listAllRegions().indexOf(node.region());
      var samples = new GapSeries(node.id(), regionIndex, new ArrayList<>(), new ArrayList<>());
      series.add(samples);
      threads.add(tasks.startTask(() -> sampleNode(node, samples)));
    }
  }

  /** Waits for the probes in flight. */
  public List<GapSeries> stopSampling() {
    isStopped = true;
    threads.forEach(CompletableFuture::join);
    return List.copyOf(series);
  }

  private void sampleNode(Topology.Node node, GapSeries samples) throws InterruptedException {
    while (!isStopped) {
      double sentSeconds = timeline.getElapsedSeconds();
      double gapMillis = parseGapMillis(probe.apply(node));
      // A node that was frozen at the send computes its gap just before the reply.
      double seconds = Double.isNaN(gapMillis) ? sentSeconds : timeline.getElapsedSeconds();
      samples.timeSeconds().add(TimeSeries.roundSeconds(seconds));
      samples.gapMillis().add(gapMillis);
      timeline.sleepUntil(sentSeconds + TimeSeries.INTERVAL_SECONDS);
    }
  }

  private static double parseGapMillis(NodeStatus status) {
    return Double.parseDouble(
        status.info().getOrDefault("gap_ms", "NaN").replace("inf", "Infinity"));
  }
}
