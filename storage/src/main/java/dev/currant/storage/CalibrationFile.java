package dev.currant.storage;

import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the estimator's state in a file, followed by its CRC32C. Errors are only logged, since the
 * state is advisory. Thread-safe.
 */
final class CalibrationFile implements CalibrationStore {
  private static final Logger LOG = LoggerFactory.getLogger(CalibrationFile.class);
  private static final long WRITE_INTERVAL_NANOS = 10_000_000_000L;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final Path file;
  private final FeatureLevel featureLevel;
  private final byte[] initialState;
  private final AtomicReference<byte @Nullable []> unwrittenState = new AtomicReference<>();

  CalibrationFile(Path file, FeatureLevel featureLevel) {
    this.file = file;
    this.featureLevel = featureLevel;
    this.initialState = readState(file);
  }

  @Override
  public byte[] getInitialState() {
    return initialState;
  }

  @Override
  public void saveState(byte[] state) {
    if (featureLevel.isAtLeast(FeatureLevel.RELEASE_0_3)) {
      unwrittenState.set(state);
    }
  }

  void runWriteLoop(StorageThreads threads) throws IOException {
    while (threads.sleepUnlessStopping(WRITE_INTERVAL_NANOS)) {
      writeNewState();
    }
    writeNewState();
  }

  void writeNewState() {
    byte[] state = unwrittenState.getAndSet(null);
    if (state == null) {
      return;
    }
    ByteBuffer content = ByteBuffer.allocate(state.length + Integer.BYTES);
    try {
      DurableFiles.writeFileAtomically(
          file, content.put(state).putInt(computeChecksum(state)).array());
    } catch (IOException error) {
      LOG.warn("Cannot save the estimator's calibration in {}: {}", file, error.toString());
    }
  }

  private static byte[] readState(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES);
      int stateLength = content.length - Integer.BYTES;
      if (stateLength >= 0) {
        byte[] state = Arrays.copyOf(content, stateLength);
        if (computeChecksum(state) == ByteBuffer.wrap(content).getInt(stateLength)) {
          return state;
        }
      }
      LOG.warn("Ignoring {}, whose checksum is wrong; the estimator calibrates again", file);
    } catch (NoSuchFileException error) {
      LOG.debug("{} does not exist yet", file);
    } catch (IOException error) {
      LOG.warn("Cannot read {}; the estimator calibrates again: {}", file, error.toString());
    }
    return new byte[0];
  }

  private static int computeChecksum(byte[] state) {
    CRC32C checksum = new CRC32C();
    checksum.update(state);
    return (int) checksum.getValue();
  }
}
