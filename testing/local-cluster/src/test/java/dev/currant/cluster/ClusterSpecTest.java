package dev.currant.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.server.config.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterSpecTest {
  @Test
  void assignsRoundTripsInLexicographicOrder() {
    ClusterSpec spec = ClusterSpec.DEFAULT.withRttMs(List.of(1.0, 2.0, 3.0, 4.0, 5.0, 6.0));
    assertThat(spec.listDirectedLinks())
        .map(link -> link.source() + link.destination() + (int) link.settings().rttMs())
        .containsExactly(
            "ab1", "ba1", "ac2", "ca2", "ad3", "da3", "bc4", "cb4", "bd5", "db5", "cd6", "dc6");
  }

  @Test
  void largestClusterHasDistinctPortsWithinItsRange() {
    ClusterSpec spec = ClusterSpec.DEFAULT.withShardCount(55);
    Stream<Address> nodeAddresses =
        PortLayout.createTopology(spec, "id", 1).nodes().stream()
            .flatMap(node -> Stream.of(node.addresses(), node.peerAddresses()))
            .flatMap(addresses -> addresses.values().stream());
    assertThat(Stream.concat(nodeAddresses, Stream.of(PortLayout.getControlAddress(spec))))
        .map(Address::port)
        .hasSize(55 * 18 + 1)
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 7400 && port <= 8399);
    ClusterSpec largerSpec = spec.withShardCount(56);
    assertThatThrownBy(() -> PortLayout.validateShardCount(largerSpec))
        .hasMessageContaining("from 1 to 55");
  }
}
