package dev.currant.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link FeatureLevel} in its data directory. Thread-safe. */
public final class FeatureLevelFile implements FeatureLevel.Store {
  static final String FILE_NAME = "feature-level";

  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelFile.class);
  private static final long RETRY_DELAY_NANOS = 1_000_000_000;

  private final Path dataDirectory;
  private final NodeIdentity identity;
  private final int supportedLevel;
  private final Consumer<IOException> refusalListener;
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private volatile int storedLevel;

  /**
   * Reads the stored level.
   *
   * @param refusalListener called on any thread when the cluster's level is above {@code
   *     supportedLevel}
   * @throws DirectoryRefusedException if the stored level is above {@code supportedLevel}
   */
  public FeatureLevelFile(
      Path dataDirectory,
      NodeIdentity identity,
      int supportedLevel,
      Consumer<IOException> refusalListener)
      throws IOException {
    this.dataDirectory = dataDirectory;
    this.identity = identity;
    this.supportedLevel = supportedLevel;
    this.refusalListener = refusalListener;
    storedLevel = readLevel();
  }

  @Override
  public int getSupportedLevel() {
    return supportedLevel;
  }

  @Override
  public int getStoredLevel() {
    return storedLevel;
  }

  @Override
  public void requestLevel(int level) {
    if (level > supportedLevel) {
      refusalListener.accept(new IOException(describeRefusal("the cluster", level)));
    } else if (isWriting.compareAndSet(false, true)) {
      Thread.ofPlatform().name("currant-feature-level").daemon().start(() -> runWrite(level));
    }
  }

  /** Precedes each opening of the storage, whose directory may have been replaced meanwhile. */
  public synchronized void restoreFile() throws IOException {
    writeLevel(storedLevel);
  }

  private void runWrite(int level) {
    try {
      writeLevel(level);
    } catch (IOException error) {
      LOG.warn("Cannot store feature level {}: {}", level, error.toString());
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    } finally {
      isWriting.set(false);
    }
  }

  private synchronized void writeLevel(int minimumLevel) throws IOException {
    int level = Math.max(minimumLevel, storedLevel);
    int fileLevel = readLevel();
    if (fileLevel < level) {
      NodeStorage.requireOwnDirectory(dataDirectory, identity);
      DurableFiles.createDirectory(dataDirectory);
      DurableFiles.writeFileAtomically(
          dataDirectory.resolve(FILE_NAME), (level + "\n").getBytes(ISO_8859_1));
      LOG.info("Stored feature level {} in {}", level, dataDirectory);
    }
    storedLevel = Math.max(level, fileLevel);
  }

  private int readLevel() throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return FeatureLevel.RELEASE_0_2;
    }
    String text = Files.readString(file, ISO_8859_1).strip();
    if (!text.matches("[1-9][0-9]?")) {
      throw new DirectoryRefusedException(
          file + " is damaged; replace it with the file of another node of this cluster");
    }
    int level = Integer.parseInt(text);
    if (level > supportedLevel) {
      throw new DirectoryRefusedException(
          describeRefusal("data_directory " + dataDirectory, level));
    }
    return level;
  }

  private String describeRefusal(String subject, int level) {
    return "%s has feature level %d, but this release supports only level %d; the upgrade was finalized, so start this node with the later release"
        .formatted(subject, level, supportedLevel);
  }
}
