package dev.currant.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.core.spi.PurgeState;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.log.PurgeStateFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a node's data directory, held under an exclusive lock. */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String FORMAT_FIELD = "format_version";
  private static final String FORMAT_VERSION = "3";

  /** Their files are valid in the current format too. */
  private static final Set<String> EARLIER_FORMAT_VERSIONS = Set.of("1", "2");

  private static final String IDENTITY_FILE = "identity";
  private static final String LOCK_FILE = "lock";
  private static final String DISCARD_FILE = "discard";
  private static final String QUARANTINE_FILE = "quarantine";
  private static final Set<String> NAMES_IN_EMPTY_DIRECTORY =
      Set.of(
          LOCK_FILE,
          IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX,
          NodeStorage.MEMBERSHIP_FILE_NAME,
          NodeStorage.MEMBERSHIP_FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          InitMarker.FILE_NAME,
          InitMarker.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          FeatureLevelFile.FILE_NAME,
          FeatureLevelFile.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          "lost+found");

  private final Path root;
  private final FileChannel lockChannel;
  private final Properties storedIdentity = new Properties();

  DataDirectory(Path root, NodeIdentity identity) throws IOException {
    this.root = root;
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw createRefusal(root, "is not a directory");
    }
    DurableFiles.createDirectory(root);
    if (!hasIdentity(root)) {
      requireEmpty();
    }
    lockChannel = FileChannel.open(root.resolve(LOCK_FILE), CREATE, WRITE);
    try {
      acquireLock();
      verifyOrWriteIdentity(identity);
      discardDataIfMarked();
    } catch (IOException error) {
      lockChannel.close();
      throw error;
    }
  }

  static boolean hasIdentity(Path root) {
    return Files.exists(root.resolve(IDENTITY_FILE));
  }

  Path getLogDirectory() {
    return root.resolve("log");
  }

  Path getDatabaseDirectory() {
    return root.resolve("rows");
  }

  Path getCalibrationFile() {
    return root.resolve("calibration");
  }

  Path getImportDirectory() {
    return root.resolve("import");
  }

  /** This file exists from the detection of damage in the database until its quarantine. */
  Path getDamageReportFile() {
    return getDatabaseDirectory().resolve("DAMAGED");
  }

  /** Makes the next start move the rows and the log aside, and begin with {@code state}. */
  void markForDiscard(PurgeState state, boolean quarantines) throws IOException {
    PurgeStateFile.writeState(root.resolve(quarantines ? QUARANTINE_FILE : DISCARD_FILE), state, 0);
  }

  /** Holds the rows and the log that were behind a purge, until the node has caught up. */
  Path getOutdatedDirectory() {
    return root.resolve("outdated");
  }

  /**
   * Safe to interrupt at any step and run again. Of two outdated copies, the first is the whole
   * one.
   */
  private void discardDataIfMarked() throws IOException {
    boolean quarantines = Files.exists(root.resolve(QUARANTINE_FILE));
    Path stateFile = root.resolve(quarantines ? QUARANTINE_FILE : DISCARD_FILE);
    if (!Files.exists(stateFile)) {
      return;
    }
    // The next catch-up would delete it, although it may be the last copy of its generation.
    if (quarantines && Files.exists(getOutdatedDirectory())) {
      quarantineDirectory(getOutdatedDirectory());
    }
    for (Path directory : List.of(getDatabaseDirectory(), getLogDirectory())) {
      Path target = getOutdatedDirectory().resolve(directory.getFileName());
      if (Files.exists(directory) && quarantines) {
        quarantineDirectory(directory);
      } else if (Files.exists(directory) && !Files.exists(target)) {
        DurableFiles.createDirectory(getOutdatedDirectory());
        DurableFiles.renameFile(directory, target);
      }
      DurableFiles.deleteDirectory(directory);
    }
    DurableFiles.createDirectory(getLogDirectory());
    DurableFiles.renameFile(stateFile, PurgeStateFile.resolvePath(getLogDirectory()));
    DurableFiles.syncPath(root);
  }

  /** Keeps a damaged directory, which may hold the last copy of a row, for the operator. */
  void quarantineDirectory(Path directory) throws IOException {
    int number = 1;
    Path target;
    do {
      target = root.resolve(directory.getFileName() + "-" + number++ + ".damaged");
    } while (Files.exists(target));
    DurableFiles.renameFile(directory, target);
    LOG.warn("Moved {} to {}. Delete it once this node serves again.", directory, target);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private void requireEmpty() throws IOException {
    for (Path path : DurableFiles.listFiles(root, "")) {
      if (!NAMES_IN_EMPTY_DIRECTORY.contains(String.valueOf(path.getFileName()))) {
        throw createRefusal(root, "has no identity file but is not empty: it holds " + path);
      }
    }
  }

  private void acquireLock() throws IOException {
    boolean acquired;
    try {
      acquired = lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException error) {
      acquired = false;
    }
    if (!acquired) {
      throw createRefusal(root, "is in use by another node");
    }
  }

  private static Map<String, String> describeIdentity(NodeIdentity identity) {
    Map<String, String> expected = new LinkedHashMap<>();
    expected.put(FORMAT_FIELD, FORMAT_VERSION);
    expected.put("cluster_id", identity.clusterId());
    expected.put("node_id", identity.nodeId());
    expected.put("replica_count", Integer.toString(identity.replicaCount()));
    expected.put("write_quorum", Integer.toString(identity.writeQuorum()));
    expected.put("slot_map_hash", Long.toHexString(identity.slotMapHash()));
    return expected;
  }

  private void verifyOrWriteIdentity(NodeIdentity identity) throws IOException {
    if (hasIdentity(root)) {
      storedIdentity.putAll(verifyIdentity(root, identity));
    } else {
      describeIdentity(identity).forEach(storedIdentity::setProperty);
      writeIdentity();
    }
  }

  static Properties verifyIdentity(Path root, NodeIdentity identity) throws IOException {
    Properties storedIdentity = new Properties();
    try (InputStream input = Files.newInputStream(root.resolve(IDENTITY_FILE))) {
      storedIdentity.load(input);
    } catch (IllegalArgumentException error) {
      throw createRefusal(root, "has a malformed identity file: " + error.getMessage());
    }
    for (Map.Entry<String, String> field : describeIdentity(identity).entrySet()) {
      String storedValue = storedIdentity.getProperty(field.getKey(), "(none)");
      boolean isUpgrade =
          field.getKey().equals(FORMAT_FIELD) && EARLIER_FORMAT_VERSIONS.contains(storedValue);
      if (!storedValue.equals(field.getValue()) && !isUpgrade) {
        throw createRefusal(
            root,
            "has %s %s, but this node has %s"
                .formatted(field.getKey(), storedValue, field.getValue()));
      }
    }
    return storedIdentity;
  }

  /** Makes earlier releases refuse the directory, since they ignore some of its files. */
  void upgradeFormat() throws IOException {
    if (!FORMAT_VERSION.equals(storedIdentity.setProperty(FORMAT_FIELD, FORMAT_VERSION))) {
      writeIdentity();
    }
  }

  private void writeIdentity() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    storedIdentity.store(content, "Currant data directory. Do not edit.");
    DurableFiles.writeFileAtomically(root.resolve(IDENTITY_FILE), content.toByteArray());
  }

  private static DirectoryRefusedException createRefusal(Path root, String reason) {
    return new DirectoryRefusedException("data_directory " + root + " " + reason);
  }
}
