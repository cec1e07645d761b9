package dev.currant.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.client.TlsTrust;
import dev.currant.cluster.deployment.FileLocks;
import dev.currant.cluster.json.Json;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.server.security.SecretFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** The files of a local cluster, below the real path {@code root}. */
record ClusterDirectory(Path root) {
  private static final String STATE_FILE_NAME = "cluster.json";

  static boolean containsCluster(Path directory) {
    return Files.exists(directory.resolve(STATE_FILE_NAME));
  }

  Path getTopologyFile() {
    return root.resolve("topology.json");
  }

  Topology readTopology() {
    return TopologyFile.readTopology(getTopologyFile());
  }

  /** If this link exists, nodes start from the jars of its target. */
  Path getLibraryLink() {
    return root.resolve("node-lib");
  }

  Path getSecretFile() {
    return root.resolve(SecretFiles.CLUSTER_SECRET_FILE_NAME);
  }

  Path getEmulatorLogFile() {
    return root.resolve("emulator.log");
  }

  Path getConfigFile(String nodeId) {
    return root.resolve(nodeId, "node.conf");
  }

  Path getLogFile(String nodeId) {
    return root.resolve(nodeId, "node.log");
  }

  Path getDataDirectory(String nodeId) {
    return root.resolve(nodeId, "data");
  }

  /** Returns the node's most privileged credentials; it has none unless the user set them. */
  ClientCredentials readCredentials(String nodeId) {
    NodeSettings settings = NodeSettings.readSettings(getConfigFile(nodeId));
    Path passwordFile =
        findFirstPath(settings, Setting.ADMIN_PASSWORD_FILE, Setting.CLIENT_PASSWORD_FILE);
    Path caFile = findFirstPath(settings, Setting.TLS_CA_FILE, Setting.TLS_CERTIFICATE_FILE);
    try {
      return new ClientCredentials(
          passwordFile == null ? null : SecretFiles.readPassword(passwordFile),
          caFile == null ? null : TlsTrust.readCaFile(caFile));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static @Nullable Path findFirstPath(
      NodeSettings settings, Setting first, Setting second) {
    Path path = settings.findPath(first);
    return path != null ? path : settings.findPath(second);
  }

  ClusterState readState() throws IOException {
    Path file = root.resolve(STATE_FILE_NAME);
    try {
      ObjectNode json = Json.MAPPER.readValue(Files.readAllBytes(file), ObjectNode.class);
      // The first release wrote neither field.
      json.putIfAbsent("read_replicas", json.arrayNode());
      json.withObjectProperty("spec").putIfAbsent("read_replica_count", json.nullNode());
      return Json.MAPPER.treeToValue(json, ClusterState.class);
    } catch (JacksonException exception) {
      throw new IOException(
          "%s is invalid: %s".formatted(file, exception.getOriginalMessage()), exception);
    }
  }

  /** Replaces cluster.json atomically. The caller holds the lock. */
  void writeState(ClusterState state) throws IOException {
    Path temporaryFile = root.resolve(STATE_FILE_NAME + ".tmp");
    Files.writeString(
        temporaryFile,
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(state) + "\n");
    Files.move(temporaryFile, root.resolve(STATE_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Serializes changes to the cluster among threads and processes. Not reentrant. */
  Closeable acquireLock() throws IOException {
    return FileLocks.acquireLock(root.resolve("cluster.lock"));
  }

  /** Fails at once if another reshard holds the lock. */
  Closeable acquireReshardLock() throws IOException {
    FileChannel channel = FileChannel.open(root.resolve("reshard.lock"), CREATE, WRITE);
    if (!FileLocks.tryLock(channel)) {
      channel.close();
      throw new IllegalStateException("another 'cluster reshard' is running on " + root);
    }
    return channel;
  }
}
