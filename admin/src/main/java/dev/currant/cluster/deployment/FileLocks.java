package dev.currant.cluster.deployment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.cluster.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;

/** Locks that serialize commands among threads and processes. None is reentrant. */
public final class FileLocks {
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(2);

  private FileLocks() {}

  public static Closeable acquireLock(Path lockFile) throws IOException {
    FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
    try {
      if (!Polling.waitUntil(() -> tryLock(channel), LOCK_TIMEOUT)) {
        throw new IOException(
            "another command has held the lock %s for %d s"
                .formatted(lockFile, LOCK_TIMEOUT.toSeconds()));
      }
      return channel;
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  public static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException heldByAnotherThread) {
      return false;
    }
  }
}
