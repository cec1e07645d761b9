package dev.currant.core.replication;

import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.Times;
import dev.currant.core.wire.BatchReference;
import dev.currant.core.wire.DiscardRecord;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.StagedRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows that peers have sent ahead of their stamps. They are neither durable nor visible: they
 * only let a stream name a batch instead of carrying it. Owned by the replica thread, except {@link
 * #stageBatch}. See journal/bulk-writes.md.
 */
public final class StagedBatches {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagedBatches.class);

  /** Rows whose write was refused, or whose coordinator died, are never referred to. */
  private static final long MAX_AGE_NANOS = 30 * SECOND;

  /** Without room for new rows, those of at least this age are discarded. */
  private static final long MIN_EVICTION_AGE_NANOS = SECOND;

  /** Covers a voter that lags by {@link #MAX_AGE_NANOS}, at 4,000 batches per second. */
  static final int MAX_RESOLVED_ID_COUNT = 120_000;

  private record Staged(RowBatch rows, long arrivalNanos) {}

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Replicator replicator;
  private final @Nullable StreamFollower follower;
  private final long maxBytes;
  private final Long2ObjectLinkedOpenHashMap<Staged> stagedById =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The batches that have entered the entry table, and so are pending or visible here. */
  private final LongLinkedOpenHashSet resolvedIds = new LongLinkedOpenHashSet();

  /** Includes the rows that wait for the replica thread. */
  private final AtomicLong sizeBytes = new AtomicLong();

  public StagedBatches(LocalReplica local, PeerSet peers, EntryTable table, Replicator replicator) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.replicator = replicator;
    this.follower =
        local.config.isReadReplica() ? new StreamFollower(local, table, replicator) : null;
    // Each voter sends one window ahead. One more covers the batches whose stamps are in transit.
    int senderCount = local.config.replicaCount() - (local.config.isReadReplica() ? 0 : 1);
    this.maxBytes = (senderCount + 1) * RowBatchQueue.computeWindowBytes(local.config);
  }

  /** Keeps {@code rows} if there is room, and then tells every peer. Thread-safe. */
  public void stageBatch(long stagingId, RowBatch rows) {
    if (sizeBytes.getAndAdd(rows.getSizeBytes()) > maxBytes + local.config.streamBufferBytes()) {
      sizeBytes.addAndGet(-rows.getSizeBytes());
    } else {
      local.executeUnlessStopped(() -> addBatch(stagingId, rows));
    }
  }

  /** Applies a record that carries its payload, or needs none. */
  public void receiveRecord(Peer peer, EntryRecord record, long nowNanos) {
    if (record.payload() instanceof EntryBatch batch) {
      removeBatch(batch.getStagingId());
      resolvedIds.add(batch.getStagingId());
      if (resolvedIds.size() > MAX_RESOLVED_ID_COUNT) {
        resolvedIds.removeFirstLong();
      }
    }
    if (follower != null) {
      follower.receiveRecord(peer, record, nowNanos);
    } else {
      replicator.receiveRecord(peer, record, nowNanos);
    }
    // Only the head of a stream lists an entry without a vote. An earlier incarnation of the peer
    // may
    // have cast one, which no watermark of this stream bounds.
    InFlightEntry unvoted = record.voted() ? null : table.findEntry(record.version());
    if (unvoted != null) {
      table.advanceGate(unvoted, Times.DISTANT_PAST);
    }
  }

  /**
   * Applies a reference. If its rows were discarded, the stream's watermarks would cover an entry
   * that this replica lacks, so it gives up the stream and catches up as after an overflow.
   */
  public void receiveReference(Peer peer, BatchReference reference, long nowNanos) {
    long stagingId = reference.stagingId();
    EntryRecord record = reference.record();
    Staged staged = stagedById.get(stagingId);
    if (staged != null) {
      EntryBatch batch = new EntryBatch(staged.rows(), stagingId, record.version());
      receiveRecord(peer, record.replacePayload(batch), nowNanos);
    } else if (table.findEntry(record.version()) != null) {
      receiveRecord(peer, record, nowNanos);
    } else if (replicator.voterRules.discarder.hasSplitBatch(record.version())) {
      if (!local.config.isReadReplica()) {
        peer.appendRecord(new DiscardRecord(record.version()));
      }
    } else if (resolvedIds.contains(stagingId)) {
      // The entry was visible when it left the table, and the peer may have no other way to learn
      // that.
      if (!record.committed()) {
        peer.appendRecord(EntryRecord.createCommittedNotice(record.version()));
      }
    } else if (!peer.getIncoming().isBroken()) {
      LOGGER.info("Replica {} refers to discarded rows; requesting a new stream", peer.index);
      peer.getIncoming().markBroken();
    }
  }

  public void removeExpiredBatches(long nowNanos) {
    while (!stagedById.isEmpty()) {
      long ageNanos = nowNanos - stagedById.get(stagedById.firstLongKey()).arrivalNanos();
      if (ageNanos < (sizeBytes.get() > maxBytes ? MIN_EVICTION_AGE_NANOS : MAX_AGE_NANOS)) {
        return;
      }
      removeBatch(stagedById.firstLongKey());
    }
  }

  private void addBatch(long stagingId, RowBatch rows) {
    if (resolvedIds.contains(stagingId) || stagedById.containsKey(stagingId)) {
      sizeBytes.addAndGet(-rows.getSizeBytes());
      return;
    }
    stagedById.put(stagingId, new Staged(rows, local.getNowNanos()));
    for (Peer peer : peers) {
      peer.appendRecord(new StagedRecord(stagingId));
    }
  }

  private void removeBatch(long stagingId) {
    Staged removed = stagedById.remove(stagingId);
    if (removed != null) {
      sizeBytes.addAndGet(-removed.rows().getSizeBytes());
    }
  }
}
