package dev.currant.storage.rows;

import dev.currant.storage.cache.NativeMemory;
import dev.currant.storage.io.DurableFiles;
import dev.currant.storage.io.TemporaryDirectories;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. */
final class RocksLibrary {
  private RocksLibrary() {}

  /**
   * Extracts the library at most once per process, and deletes the file as soon as it is mapped.
   * RocksDB deletes it only at a normal exit, so every killed node would leave a copy behind.
   */
  static void loadLibrary() throws IOException {
    NativeMemory.limitRetainedMemory();
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    Path directory = TemporaryDirectories.createDirectory(parent, "currant-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
    } catch (UnsatisfiedLinkError error) {
      throw new IOException(
          "cannot load RocksDB's library from %s; if that is mounted noexec, set -Djava.io.tmpdir in CURRANT_NODE_JAVA_OPTIONS: %s"
              .formatted(parent, error.getMessage()),
          error);
    } finally {
      DurableFiles.deleteDirectory(directory);
    }
  }
}
