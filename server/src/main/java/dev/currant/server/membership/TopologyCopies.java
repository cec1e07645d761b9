package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's last topology outside its data directory: beside that directory, and beside the
 * cluster secret, which may be on another disk. Erased nodes thus remember that they or their peers
 * were replaced, and form no second shard with an old disk. Immutable.
 */
final class TopologyCopies {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyCopies.class);

  private final List<Path> files;

  TopologyCopies(NodeConfig config) {
    Path directory = config.getStorageOptions().dataDirectory().toAbsolutePath().normalize();
    Path dataFile = directory.resolveSibling("." + directory.getFileName() + ".started.json");
    Path secretFile = config.getSettings().findPath(Setting.CLUSTER_SECRET_FILE);
    files =
        secretFile == null
            ? List.of(dataFile)
            : List.of(
                dataFile,
                secretFile.resolveSibling(".started").resolve(config.getNode().id() + ".json"));
  }

  void writeTopology(Topology topology) {
    byte[] encoded = TopologyFile.formatWithChecksum(topology).getBytes(UTF_8);
    files.forEach(file -> writeFile(file, encoded));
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
      if (Files.exists(file)) {
        try {
          Topology recorded = TopologyFile.readTopology(file);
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
