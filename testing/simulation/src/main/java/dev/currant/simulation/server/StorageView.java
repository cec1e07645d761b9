package dev.currant.simulation.server;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.KeyDeadline;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.server.replica.ReplicaStorage;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.KeySpace;
import dev.currant.simulation.storage.RowTable;
import dev.currant.simulation.storage.SimulatedStorage;
import dev.currant.storage.cache.KeyPrefetcher;
import dev.currant.storage.io.EntryCodec;
import dev.currant.storage.log.ChangeReader;
import dev.currant.storage.log.ChangeSource;
import dev.currant.storage.log.LogBatchHeader;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowDatabase;
import dev.currant.storage.rows.RowScanner;
import dev.currant.storage.rows.StoredRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Lets the real scanner and the real reader of changes read a simulated storage. */
final class StorageView implements ChangeSource, RowScanner.RowSource, KeyPrefetcher {
  private final Disk disk;
  private final RowTable rows;

  private StorageView(SimulatedStorage storage) {
    this.disk = storage.getDisk();
    this.rows = storage.getRowStore().getVisibleRows();
  }

  static ReplicaStorage createReplicaStorage(SimulatedStorage storage, long logId) {
    StorageView view = new StorageView(storage);
    RowScanner scanner = new RowScanner(view);
    return new ReplicaStorage(
        storage.getRowStore(),
        scanner,
        new ChangeReader(view, logId),
        () -> view,
        _ -> false,
        () -> scanner.computeDigest(view.getPurgeState().bound()),
        Map::of);
  }

  @Override
  public void visitRows(
      long requiredClock, long startPosition, long endPosition, RowDatabase.RowVisitor visitor)
      throws IOException {
    TreeMap<Long, Entry> rowsByPosition = new TreeMap<>();
    for (int keyIndex = 0; keyIndex < rows.getKeyCount(); keyIndex++) {
      Entry row = rows.getRow(keyIndex);
      if (row != null) {
        rowsByPosition.put(
            RowCodec.computePosition(row.getSlot(), row.getKey(), 0, row.getKey().length), row);
      }
    }
    StoredRow storedRow = new StoredRow();
    for (Entry row : rowsByPosition.subMap(startPosition, endPosition).values()) {
      storedRow.copyFrom(row);
      if (!visitor.visitRow(storedRow)) {
        return;
      }
    }
  }

  @Override
  public Replay openReplay() {
    return new DiskReplay();
  }

  @Override
  public long getImportedThrough() {
    return disk.getReplayFloor();
  }

  @Override
  public long getInstalledThrough() {
    return disk.getInstalledThrough();
  }

  @Override
  public PurgeState getPurgeState() {
    return disk.getPurgeState();
  }

  @Override
  public long getEarliestDeadlineMillis() {
    return rows.listDeadlines().stream()
        .mapToLong(KeyDeadline::deadlineMillis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public boolean hasDeadlineThrough(long throughMillis, IntPredicate slots) {
    return rows.listDeadlines().stream()
        .anyMatch(
            row ->
                row.deadlineMillis() <= throughMillis && slots.test(Slots.computeSlot(row.key())));
  }

  @Override
  public Entry peekRow(byte[] key) {
    Entry row = rows.getRow(KeySpace.decodeKeyIndex(key));
    return row == null ? new Entry(key, null, Versions.NEVER_WRITTEN) : row;
  }

  @Override
  public void addKey(byte[] keyBuffer, int keyOffset, int keyLength) {}

  @Override
  public void prefetchRows() {}

  /** A worker is not preempted, so the log does not change while it reads. */
  private final class DiskReplay implements Replay {
    @Override
    public long getVisibleThrough() {
      return disk.getVisibleThrough();
    }

    @Override
    public long getDeletedThrough() {
      return disk.getTruncatedThrough();
    }

    @Override
    public boolean isTrimmed() {
      return getDeletedThrough() > 0;
    }

    @Override
    public void visitBatchesFrom(long firstClock, long offsetHint, BatchVisitor visitor)
        throws IOException {
      for (LogBatch batch : disk.listBatchesFrom(firstClock)) {
        ByteBuffer encoded = ByteBuffer.allocate(EntryCodec.computeSize(batch.committedEntries()));
        EntryCodec.writeEntries(batch.committedEntries(), encoded);
        LogBatchHeader header =
            new LogBatchHeader(
                batch.clock(),
                batch.visibleThrough(),
                batch.oldestPendingClock(),
                batch.diskComplete());
        if (!visitor.visitBatch(header, encoded.flip(), encoded.limit(), 0)) {
          return;
        }
      }
    }
  }
}
