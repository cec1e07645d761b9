package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest extends SingleNodeFixture {
  @Test
  void refusesAnotherIdentityAndKeepsTheData() throws IOException {
    node.openStorage();
    node.saveKeys(0, 1, 10);
    node.close();

    assertRefused(new NodeIdentity("other", "a0", 3, 2, 7), "cluster_id cluster");
    assertRefused(new NodeIdentity("cluster", "b0", 3, 2, 7), "node_id a0");
    assertRefused(new NodeIdentity("cluster", "a0", 5, 2, 7), "replica_count 3");
    assertRefused(new NodeIdentity("cluster", "a0", 3, 3, 7), "write_quorum 2");
    assertRefused(new NodeIdentity("cluster", "a0", 3, 2, 8), "slot_map_hash 7");

    node.openStorage();
    assertThat(node.storage.getRecoveredState().diskComplete()).isTrue();
    assertThat(node.readRow(0).valueLength).isEqualTo(10);
  }

  @Test
  void otherUsersCannotReadANewDirectory() throws IOException {
    node.openStorage();

    assertThat(Files.getPosixFilePermissions(node.dataDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesNewerFormat() throws IOException {
    node.openStorage();
    node.close();
    Path identity = node.dataDirectory.resolve("identity");
    Files.writeString(
        identity, Files.readString(identity).replace("format_version=3", "format_version=4"));

    assertRefused(TestNode.createIdentity("a0"), "format_version 4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void upgradesAnEarlierFormatSoThatEarlierReleasesRefuseIt(int formatVersion) throws IOException {
    node.openStorage();
    node.saveKeys(0, 10, 10);
    node.close();
    Path identity = node.dataDirectory.resolve("identity");
    Files.writeString(
        identity,
        Files.readString(identity).replace("format_version=3", "format_version=" + formatVersion));

    node.openStorage();

    assertThat(node.computeDigest()).startsWith("10:");
    assertThat(identity).content().contains("format_version=3", "node_id=a0");
  }

  @Test
  void refusesDirectoryInUse() throws IOException {
    node.openStorage();

    assertRefused(TestNode.createIdentity("a0"), "in use");
  }

  @Test
  void refusesDirectoryWithUnrelatedFiles() throws IOException {
    Files.createDirectories(node.dataDirectory.resolve("import"));

    assertRefused(TestNode.createIdentity("a0"), "not empty");
    assertThat(node.dataDirectory.toFile().list()).containsExactly("import");
  }

  @Test
  void namesInvalidOptions() {
    Path data = node.dataDirectory;
    assertThatThrownBy(
            () ->
                new StorageOptions(
                    data, data.resolve("m"), 1 << 20, 1 << 20, 0, true, true, false, 0))
        .hasMessageContaining("marker_directory");
    assertThatThrownBy(
            () ->
                new StorageOptions(data, node.markerDirectory, 5, 1 << 20, 0, true, true, false, 0))
        .hasMessageContaining("cache_bytes");
  }

  private void assertRefused(NodeIdentity identity, String expectedReason) {
    assertThatThrownBy(
            () ->
                NodeStorage.openStorage(
                    node.createOptions(), identity, node.featureLevel, error -> {}))
        .isInstanceOf(DirectoryRefusedException.class)
        .hasMessageContaining(expectedReason);
  }
}
