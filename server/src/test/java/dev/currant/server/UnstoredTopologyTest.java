package dev.currant.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.currant.core.move.SlotMove;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.ReshardStep;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.membership.Membership;
import dev.currant.server.replica.SystemClock;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class UnstoredTopologyTest {
  @TempDir private Path directory;

  @Test
  void damagedCopyOfTheTopologyFailsAStartOnlyWithoutAnIntactOne() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b"), 1, Map.of())) {
      NodeConfig initial = cluster.createConfig("a0");
      Topology changed =
          new Membership(initial, new SystemClock())
              .mergeTopology(cluster.replaceNode("b0", "b0.v2"));
      Path copy = Files.writeString(directory.resolve(".a0.started.json"), "{ x");

      assertThat(Membership.recoverConfig(initial).getTopology()).isEqualTo(changed);
      assertThat(copy).hasSameTextualContentAs(directory.resolve("a0/members.json"));

      Files.writeString(copy, "{ x");
      DurableFiles.deleteDirectory(directory.resolve("a0"));
      assertThat(Membership.recoverConfig(initial).getTopology()).isEqualTo(changed);

      Files.writeString(copy, "{ x");
      DurableFiles.deleteDirectory(directory.resolve("a0"));
      DurableFiles.deleteDirectory(directory.resolve(".started"));
      assertThatThrownBy(() -> Membership.recoverConfig(initial))
          .hasMessageContaining(copy.toString());
    }
  }

  /** The file begins in the format of 9bc03b84, which has no checksum. */
  @Test
  void storedTopologyWithAChangedDigitFailsTheStart() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b"), 1, Map.of())) {
      NodeConfig initial = cluster.createConfig("a0");
      Topology changed =
          new Membership(initial, new SystemClock())
              .mergeTopology(cluster.replaceNode("b0", "b0.v2"));
      Path file = directory.resolve("a0/members.json");
      TopologyFile.writeTopology(changed, file);
      assertThat(Membership.recoverConfig(initial).getTopology()).isEqualTo(changed);

      Files.writeString(file, Files.readString(file).replace("b0.v2", "b0.v3"));

      assertThatThrownBy(() -> Membership.recoverConfig(initial))
          .hasMessageContainingAll(file.toString(), "checksum");
    }
  }

  @Test
  void nodeStartsWithANewerTopologyThatItStoresLater() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b"), 1, Map.of())) {
      Topology changed = cluster.replaceNode("b0", "b0.v2");
      Path temporaryFile = directory.resolve("a0/members.json" + DurableFiles.TEMPORARY_SUFFIX);
      Files.createDirectories(temporaryFile.resolve("child"));

      assertThat(Membership.recoverConfig(cluster.createConfig("a0")).getTopology())
          .isEqualTo(changed);
      cluster.enableTopologySync();
      cluster.startNode("a0");
      Files.move(temporaryFile, directory.resolve("moved"));

      TestCluster.waitUntil(
          "the topology is stored", () -> Files.exists(directory.resolve("a0/members.json")));
    }
  }

  /** Opening a named pipe for writing blocks until it has a reader. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void hungDiskDefersOwnMembersButNotOtherShards() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b"), 2, Map.of())) {
      Membership membership = new Membership(cluster.createConfig("a0"), new SystemClock());
      cluster.replaceNode("b1", "b1.v2");
      Topology changed = cluster.replaceNode("b0", "b0.v3");
      Path pipe =
          Files.createDirectories(directory.resolve("a0"))
              .resolve("members.json" + DurableFiles.TEMPORARY_SUFFIX);
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatIOException().isThrownBy(() -> membership.mergeTopology(changed));
      }
      assertThat(membership.getConfig().getTopology().nodes())
          .extracting(Topology.Node::id)
          .contains("b0", "b1.v2");

      Files.newInputStream(pipe).close();
      Files.delete(pipe);
      TestCluster.waitUntil(
          "the topology is stored",
          () -> catchThrowable(() -> membership.mergeTopology(changed)) == null);
      assertThat(membership.getConfig().getTopology()).isEqualTo(changed);
      assertThat(directory.resolve("a0/members.json")).isRegularFile();
    }
  }

  @Test
  void unwritableDirectoryDefersOwnMembersButNotTheSlotMap() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, List.of("a", "b"), 2, Map.of())) {
      Topology initial = cluster.getTopology();
      Membership membership = new Membership(cluster.createConfig("a0"), new SystemClock());
      List<NodeConfig> adoptedConfigs = new ArrayList<>();
      membership.addListener(adoptedConfigs::add);
      SlotMove move =
          new SlotMove(1, 1, 0, Topology.SlotRange.buildSlotSet(initial.shards().get(1).slots()));
      Topology changed =
          cluster
              .replaceNode("b0", "b0.v2")
              .applyStep(new ReshardStep(1, 0, 2, List.of(), List.of(move)))
              .completeMove(move);
      Path topologyFile = directory.resolve("a0/members.json");
      Files.createDirectories(topologyFile.resolve("child"));

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatIOException().isThrownBy(() -> membership.mergeTopology(changed));
      }

      assertThat(adoptedConfigs).hasSize(1);
      assertThat(membership.getConfig().getTopology().shards()).isEqualTo(changed.shards());
      assertThat(membership.getConfig().getTopology().nodes()).isEqualTo(initial.nodes());

      DurableFiles.deleteDirectory(topologyFile);
      assertThat(membership.mergeTopology(initial)).isEqualTo(changed);
      assertThat(adoptedConfigs.getLast().getTopology()).isEqualTo(changed);
      assertThat(topologyFile).isRegularFile();
    }
  }
}
