package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.storage.NodeIdentity;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a deleted data directory from the first start of a node. One copy lies beside that
 * directory, and one beside the cluster secret, which may be on another disk. Beside each is the
 * node's last topology, without which an emptied shard would claim slots that have moved.
 * Immutable.
 */
final class StartRecord {
  private static final Logger LOG = LoggerFactory.getLogger(StartRecord.class);

  final List<Path> files;
  private final byte[] content;

  StartRecord(NodeConfig config) {
    Path directory = config.getStorageOptions().dataDirectory().toAbsolutePath().normalize();
    NodeIdentity identity = config.getNodeIdentity();
    Path dataFile = directory.resolveSibling("." + directory.getFileName() + ".started");
    Path secretFile = config.getSettings().findPath(Setting.CLUSTER_SECRET_FILE);
    files =
        secretFile == null
            ? List.of(dataFile)
            : List.of(dataFile, secretFile.resolveSibling(".started").resolve(identity.nodeId()));
    content =
        "%s %s %x\n"
            .formatted(identity.clusterId(), identity.nodeId(), identity.slotMapHash())
            .getBytes(UTF_8);
  }

  boolean isPresent() throws IOException {
    for (Path file : files) {
      if (hasContent(file, content)) {
        return true;
      }
    }
    return false;
  }

  void writeRecord() {
    files.forEach(file -> writeFile(file, content));
  }

  void writeTopology(Topology topology) {
    byte[] encoded = TopologyFile.formatWithChecksum(topology).getBytes(UTF_8);
    files.forEach(file -> writeFile(getTopologyFile(file), encoded));
  }

  /**
   * Returns {@code topology} with the changes that {@link #writeTopology} has recorded.
   *
   * @param isRedundant whether {@code topology} has them from the data directory, so that a damaged
   *     copy can be skipped
   */
  Topology addRecordedChanges(Topology topology, boolean isRedundant) {
    Topology merged = topology;
    boolean hasIntactCopy = isRedundant;
    ConfigException damage = null;
    for (Path file : files) {
      if (Files.exists(getTopologyFile(file))) {
        try {
          Topology recorded = TopologyFile.readTopology(getTopologyFile(file));
          merged = recorded.hasSameOrigin(merged) ? merged.mergeChanges(recorded) : merged;
          hasIntactCopy |= recorded.hasSameOrigin(merged);
        } catch (ConfigException exception) {
          damage = exception;
        }
      }
    }
    if (damage != null) {
      if (!hasIntactCopy) {
        throw damage;
      }
      LOG.warn("ignoring a damaged copy of the topology: {}", damage.getMessage());
    }
    return merged;
  }

  private static Path getTopologyFile(Path recordFile) {
    return recordFile.resolveSibling(recordFile.getFileName() + ".json");
  }

  /** A node needs no write access beyond its data directory, so a failure does not stop it. */
  private static void writeFile(Path file, byte[] content) {
    try {
      if (!hasContent(file, content)) {
        DurableFiles.createDirectory(file.resolveSibling(""));
        DurableFiles.writeFileAtomically(file, content);
      }
    } catch (IOException exception) {
      LOG.warn("cannot write {}: {}", file, exception.toString());
    }
  }

  static boolean hasContent(Path file, byte[] content) throws IOException {
    return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content);
  }
}
