package dev.currant.storage.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The free space of a file system. Tests substitute small ones. Thread-safe. */
public interface DiskSpace {
  /** Covers a flush of all memtables, and the log between two checkpoints. */
  long MAX_RESERVE_BYTES = 1L << 30;

  long getUsableBytes() throws IOException;

  static DiskSpace findDiskSpace(Path directory) throws IOException {
    return Files.getFileStore(directory)::getUsableSpace;
  }

  /** Returns the space that a background job must leave free, of that which it started with. */
  static long computeReserveBytes(long initialUsableBytes) {
    return Math.min(MAX_RESERVE_BYTES, initialUsableBytes / 3);
  }
}
