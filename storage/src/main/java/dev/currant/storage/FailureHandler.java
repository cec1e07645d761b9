package dev.currant.storage;

import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.log.CompletenessMarker;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.rows.CorruptDatabaseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a node out after a disk failure: stops its log, records damage for the next start, and
 * tells the owner once. Thread-safe.
 */
final class FailureHandler implements Consumer<IOException> {
  private final CompletenessMarker marker;
  private final Path damageReportFile;
  private final Consumer<IOException> listener;
  private @Nullable WriteAheadLog log;
  private @Nullable IOException firstFailure;

  FailureHandler(CompletenessMarker marker, Path damageReportFile, Consumer<IOException> listener) {
    this.marker = marker;
    this.damageReportFile = damageReportFile;
    this.listener = listener;
  }

  /** Ends the start-up, during which a failure is thrown rather than passed to the listener. */
  synchronized void attachLog(WriteAheadLog startedLog) throws IOException {
    if (firstFailure != null) {
      throw firstFailure;
    }
    log = startedLog;
  }

  synchronized boolean hasFailed() {
    return firstFailure != null;
  }

  @Override
  public void accept(IOException failure) {
    if (recordFailure(failure)) {
      listener.accept(failure);
    }
  }

  private synchronized boolean recordFailure(IOException failure) {
    if (log != null) {
      log.requestStop();
    }
    if (failure instanceof CorruptDatabaseException || failure instanceof CorruptDataException) {
      marker.withdrawProof();
    }
    if (failure instanceof CorruptDatabaseException) {
      try {
        Files.writeString(damageReportFile, failure.getMessage() + "\n");
      } catch (IOException error) {
        failure.addSuppressed(error);
      }
    }
    if (firstFailure != null) {
      return false;
    }
    firstFailure = failure;
    return log != null;
  }
}
