package dev.currant.storage.rows;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Starts and stops the compactions of an open database. A manual compaction can be cancelled at
 * every key, whereas an automatic one sees an abort only every {@link #ABORT_CHECK_KEY_COUNT} keys.
 * Thread-safe.
 */
final class CompactionControl {
  /** As of RocksDB 11.8. */
  static final int ABORT_CHECK_KEY_COUNT = 1024;

  private final RocksDB database;

  /** The running manual compactions. Guarded by itself, so that no abort delays a cancellation. */
  private final Set<CompactRangeOptions> manualCompactions = new HashSet<>();

  /** Guarded by this, as is the next. */
  private boolean automatic;

  /** Counts the aborts that were meant only for automatic compactions. */
  private int switchCount;

  CompactionControl(RocksDB database) {
    this.database = database;
  }

  /** Returns false if {@link #runWithoutCompactions} stopped the compaction. */
  boolean compactRange(
      byte @Nullable [] startKey, byte @Nullable [] endKey, BottommostLevelCompaction lastLevel)
      throws RocksDBException {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      // The first call of setCanceled creates the flag that the compaction reads.
      options
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(lastLevel)
          .setCanceled(false);
      synchronized (manualCompactions) {
        manualCompactions.add(options);
      }
      try {
        return runManualCompaction(startKey, endKey, options);
      } finally {
        synchronized (manualCompactions) {
          manualCompactions.remove(options);
        }
      }
    }
  }

  private boolean runManualCompaction(
      byte @Nullable [] startKey, byte @Nullable [] endKey, CompactRangeOptions options)
      throws RocksDBException {
    int previousSwitchCount;
    do {
      previousSwitchCount = getSwitchCount();
      try {
        database.compactRange(database.getDefaultColumnFamily(), startKey, endKey, options);
        return true;
      } catch (RocksDBException error) {
        requireCode(error, Status.Code.Incomplete);
      }
    } while (getSwitchCount() != previousSwitchCount);
    return false;
  }

  private synchronized int getSwitchCount() {
    return switchCount;
  }

  void runWithoutCompactions(RowDatabase.Operation operation) throws RocksDBException, IOException {
    synchronized (manualCompactions) {
      manualCompactions.forEach(options -> options.setCanceled(true));
    }
    database.abortAllCompactions();
    try {
      operation.runOperation();
    } finally {
      database.resumeAllCompactions();
    }
  }

  /**
   * Disabling aborts the running compactions, of which the manual ones start again. Enabling has no
   * effect while one of those runs, so none is restarted twice.
   */
  synchronized void setAutomaticCompactions(boolean enabled) throws RocksDBException {
    if (enabled == automatic || (enabled && hasManualCompaction())) {
      return;
    }
    automatic = enabled;
    try {
      database.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(!enabled).build());
    } catch (RocksDBException error) {
      // On a full disk, RocksDB applies the option but cannot save it. No start reads that file.
      requireCode(error, Status.Code.IOError);
    }
    if (!enabled) {
      switchCount++;
      database.abortAllCompactions();
      database.resumeAllCompactions();
    }
  }

  private boolean hasManualCompaction() {
    synchronized (manualCompactions) {
      return !manualCompactions.isEmpty();
    }
  }

  private static void requireCode(RocksDBException error, Status.Code expectedCode)
      throws RocksDBException {
    if (error.getStatus() == null || error.getStatus().getCode() != expectedCode) {
      throw error;
    }
  }
}
