package dev.currant.server.command;

import dev.currant.core.time.Times;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the readiness of a restarted node until the cluster clients that it redirected have
 * reconnected. Lettuce doubles the delay between its attempts, so the next one can be as far away
 * as the port was closed; if the region's other copy stops first, Lettuce's commands wait that
 * long. Thread-safe.
 */
public final class ReconnectWait {
  /** Lettuce's longest default delay. */
  static final long MAX_WAIT_MILLIS = 30_000;

  private static final Logger LOG = LoggerFactory.getLogger(ReconnectWait.class);

  /** Its modification time is when the port closed. */
  private final File markerFile;

  private volatile long endNanos = Times.DISTANT_PAST;

  public ReconnectWait(Path dataDirectory) {
    markerFile = dataDirectory.resolve("clients-redirected").toFile();
  }

  /** Call when the port closes after a client was redirected. */
  public void recordStop() {
    try {
      Files.write(markerFile.toPath(), new byte[0]);
    } catch (IOException exception) {
      LOG.warn("cannot write {}: {}", markerFile, exception.toString());
    }
  }

  /** Call before the port opens. */
  public void recordStart(long nowNanos, long wallMillis) {
    long closedMillis = wallMillis - markerFile.lastModified();
    if (markerFile.delete()) {
      endNanos =
          nowNanos + TimeUnit.MILLISECONDS.toNanos(Math.clamp(closedMillis, 0, MAX_WAIT_MILLIS));
    }
  }

  public boolean isWaiting(long nowNanos) {
    return nowNanos - endNanos < 0;
  }
}
