package dev.currant.storage.rows;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes a sorted file for {@link CachedRowStore#importFiles}. One thread owns it, and closes it
 * before the database.
 */
public final class SnapshotFileWriter implements AutoCloseable {

  private final Path path;
  private final SstFileWriter writer;

  SnapshotFileWriter(RocksSettings settings, Path path) throws IOException {
    this.path = path;
    writer = settings.createFileWriter();
    try {
      writer.open(path.toString());
    } catch (RocksDBException error) {
      writer.close();
      throw convertError(error);
    }
  }

  /** Rows must arrive in stored-key order. */
  public void addRow(StoredRow row) throws IOException {
    try {
      writer.merge(row.copyStoredKey(), row.copyStoredValue());
    } catch (RocksDBException error) {
      throw convertError(error);
    }
  }

  /** Completes and flushes the file, which must have at least one row. */
  public Path finishFile() throws IOException {
    try {
      writer.finish();
      return path;
    } catch (RocksDBException error) {
      throw convertError(error);
    }
  }

  @Override
  public void close() {
    writer.close();
  }

  private IOException convertError(RocksDBException error) {
    return new IOException("cannot write " + path + ": " + error.getMessage(), error);
  }
}
