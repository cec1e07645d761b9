package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.NodeConfig;
import dev.currant.storage.NodeIdentity;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside the data directory, which tells a deleted directory from the first start of a node.
 * Immutable.
 */
final class StartRecord {
  private static final Logger LOG = LoggerFactory.getLogger(StartRecord.class);

  final Path file;
  private final byte[] content;

  StartRecord(NodeConfig config) {
    Path directory = config.getStorageOptions().dataDirectory().toAbsolutePath().normalize();
    NodeIdentity identity = config.getNodeIdentity();
    file = directory.resolveSibling("." + directory.getFileName() + ".started");
    content =
        "%s %s %x\n"
            .formatted(identity.clusterId(), identity.nodeId(), identity.slotMapHash())
            .getBytes(UTF_8);
  }

  boolean isPresent() throws IOException {
    return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content);
  }

  /** A node needs no write access beyond its data directory, so a failure does not stop it. */
  void writeRecord() {
    try {
      if (!isPresent()) {
        DurableFiles.writeFileAtomically(file, content);
      }
    } catch (IOException exception) {
      LOG.warn("cannot write {}: {}", file, exception.toString());
    }
  }
}
