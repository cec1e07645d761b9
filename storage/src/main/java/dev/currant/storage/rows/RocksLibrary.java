package dev.currant.storage.rows;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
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
    Path directory = Files.createTempDirectory("currant-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
    } finally {
      DurableFiles.deleteDirectory(directory);
    }
  }
}
