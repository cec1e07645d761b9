package dev.currant.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.topology.TopologyFetcher;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TopologyFetcherTest {
  @Test
  void failedLookupFallsBackToTheKnownAddress() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      // The lookup of a malformed IPv6 literal fails without a DNS query.
      InetAddress host =
          InetAddress.getByAddress("1:2:3", InetAddress.getLoopbackAddress().getAddress());
      InetSocketAddress address = new InetSocketAddress(host, cluster.getNode(0).getPort());
      TopologyFetcher fetcher =
          new TopologyFetcher(cluster.createConfig().build().settings, new MonotonicClock());

      assertThat(fetcher.fetchTopology(List.of(address), "r0").clusterId)
          .isEqualTo(FakeCluster.CLUSTER_ID);
    }
  }
}
