package dev.currant.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.system.SystemPlatform;
import dev.currant.client.internal.topology.TaskLoop;
import dev.currant.client.internal.topology.Topology;
import dev.currant.client.internal.topology.TopologyFetcher;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class TopologyFetcherTest {
  @Test
  void failedLookupFallsBackToTheKnownAddress() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      // The lookup of a malformed IPv6 literal fails without a DNS query.
      InetAddress host =
          InetAddress.getByAddress("1:2:3", InetAddress.getLoopbackAddress().getAddress());
      InetSocketAddress address = new InetSocketAddress(host, cluster.getNode(0).getPort());
      Platform platform = new SystemPlatform();
      TaskLoop loop = TaskLoop.startLoop(platform, "topology-test");
      TopologyFetcher fetcher =
          new TopologyFetcher(cluster.createConfig().build().settings, platform, loop);
      CompletableFuture<Topology> result = new CompletableFuture<>();
      try {
        loop.submitTask(
            () ->
                fetcher.fetchTopology(
                    List.of(address), "r0", result::complete, result::completeExceptionally));

        assertThat(result.get().clusterId).isEqualTo(FakeCluster.CLUSTER_ID);
      } finally {
        loop.requestStop();
      }
    }
  }
}
