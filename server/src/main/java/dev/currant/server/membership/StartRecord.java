package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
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
 * directory, and one beside the cluster secret, which may be on another disk. Immutable.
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
      if (hasContent(file)) {
        return true;
      }
    }
    return false;
  }

  /** A node needs no write access beyond its data directory, so a failure does not stop it. */
  void writeRecord() {
    for (Path file : files) {
      try {
        if (!hasContent(file)) {
          DurableFiles.createDirectory(file.resolveSibling(""));
          DurableFiles.writeFileAtomically(file, content);
        }
      } catch (IOException exception) {
        LOG.warn("cannot write {}: {}", file, exception.toString());
      }
    }
  }

  private boolean hasContent(Path file) throws IOException {
    return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content);
  }
}
