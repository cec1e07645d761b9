package dev.currant.storage.log;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.PurgeState;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.ImportProgress;
import java.io.IOException;
import java.util.function.IntPredicate;

/** The log and the rows of a data directory. */
record StoredChangeSource(WriteAheadLog log, CachedRowStore rowStore, ImportProgress importProgress)
    implements ChangeSource {
  @Override
  public Replay openReplay() {
    return log.openReplay();
  }

  @Override
  public long getImportedThrough() {
    return importProgress.getMinimumClock();
  }

  @Override
  public long getInstalledThrough() {
    return log.getInstalledThrough();
  }

  @Override
  public PurgeState getPurgeState() {
    return log.getPurgeState();
  }

  @Override
  public long getEarliestDeadlineMillis() {
    return rowStore.getEarliestDeadlineMillis();
  }

  @Override
  public boolean hasDeadlineThrough(long throughMillis, IntPredicate slots) throws IOException {
    return rowStore.hasDeadlineThrough(throughMillis, slots);
  }

  @Override
  public Entry peekRow(byte[] key) throws IOException {
    return rowStore.peekRow(key);
  }
}
