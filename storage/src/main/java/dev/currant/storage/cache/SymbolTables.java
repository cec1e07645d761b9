package dev.currant.storage.cache;

import dev.currant.storage.compression.SymbolTable;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The tables of one cache, by id. They live and end with its records, so none can be lost. {@link
 * TableSelector} changes them, and any thread reads them.
 */
final class SymbolTables {
  static final int ID_BITS = 6;
  static final int ID_COUNT = 1 << ID_BITS;

  /** The table id of uncompressed values. */
  static final int NO_TABLE = 0;

  private final AtomicReferenceArray<SymbolTable> tables = new AtomicReferenceArray<>(ID_COUNT);
  private volatile int currentId = NO_TABLE;

  SymbolTables() {
    // A torn record can have any id.
    for (int id = 0; id < ID_COUNT; id++) {
      tables.set(id, SymbolTable.EMPTY);
    }
  }

  SymbolTable getTable(int id) {
    return tables.get(id);
  }

  /** Requires that {@link CachePartition#releaseTable} has succeeded in every partition. */
  void setTable(int id, SymbolTable table) {
    tables.set(id, table);
  }

  /** Returns the id for new records. Hold the partition's lock until the record is written. */
  int getCurrentId() {
    return currentId;
  }

  void setCurrentId(int id) {
    currentId = id;
  }
}
