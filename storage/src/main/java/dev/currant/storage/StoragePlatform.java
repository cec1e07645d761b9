package dev.currant.storage;

import dev.currant.storage.io.DiskSpace;
import dev.currant.storage.log.FileFlusher;
import org.jspecify.annotations.Nullable;

/**
 * The properties of the machine that tests substitute.
 *
 * @param diskSpace null for that of the data directory's file system
 */
record StoragePlatform(FileFlusher flusher, @Nullable DiskSpace diskSpace, long heapBytes) {
  static final StoragePlatform DEFAULT =
      new StoragePlatform(FileFlusher.FDATASYNC, null, Runtime.getRuntime().maxMemory());
}
