package dev.currant.storage.rows;

import java.io.IOException;
import org.rocksdb.MutableColumnFamilyOptions;

/** Scales a database's table files down to the size of a test. */
public final class TableFiles {
  private TableFiles() {}

  /** Rewrites all files, and makes later compactions cut theirs at {@code fileBytes} too. */
  public static void limitFileSize(RowDatabase database, long fileBytes) throws IOException {
    database.setOptions(
        MutableColumnFamilyOptions.builder().setTargetFileSizeBase(fileBytes).build());
    database.compactRange(null, null);
  }
}
