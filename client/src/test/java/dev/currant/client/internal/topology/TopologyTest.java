package dev.currant.client.internal.topology;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeCluster;
import dev.currant.client.internal.system.SystemPlatform;
import dev.currant.client.internal.topology.Topology.NodeAddress;
import dev.currant.protocol.resp.RespReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import org.junit.jupiter.api.Test;

final class TopologyTest {
  @Test
  void failedLookupKeepsPreviousAddressOfSameHostOnly() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      InetAddress host = InetAddress.getByAddress("first", new byte[] {127, 0, 0, 1});
      InetSocketAddress resolved = new InetSocketAddress(host, 7400);
      Topology previous = createTopology(cluster, resolved);

      assertThat(refreshAddress(cluster, previous, "first", 7400)).isEqualTo(resolved);
      assertThat(refreshAddress(cluster, previous, "first", 7401).isUnresolved()).isTrue();
      assertThat(refreshAddress(cluster, previous, "second", 7400).isUnresolved()).isTrue();
    }
  }

  private static InetSocketAddress refreshAddress(
      FakeCluster cluster, Topology previous, String host, int port) throws ProtocolException {
    Topology fetched = createTopology(cluster, InetSocketAddress.createUnresolved(host, port));
    fetched.keepResolvedAddresses(previous);
    return fetched.shards.get(0).get(0).socketAddress();
  }

  private static Topology createTopology(FakeCluster cluster, InetSocketAddress address)
      throws ProtocolException {
    byte[] reply = cluster.encodeTopology("r0").getBytes(US_ASCII);
    RespReader reader = new RespReader();
    reader.startReply(reply, 0, reply.length);
    Topology topology = new Topology(reader, new SystemPlatform());
    topology.shards.get(0).set(0, new NodeAddress("a0", "r0", address));
    return topology;
  }
}
