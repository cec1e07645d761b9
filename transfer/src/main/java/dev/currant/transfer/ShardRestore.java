package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.transfer.ClusterReader.KeyState;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an erased shard its rows back while clients use it. No row replaces a client's write, so a
 * rerun needs no checkpoint. Call {@link #backfillRows} and then {@link #fillRows}, each with all
 * rows of the backup. Not thread-safe.
 */
public final class ShardRestore {
  /**
   * The outcome.
   *
   * @param rowCount the backup's rows of the shard, including the other counts
   * @param supersededRowCount the rows whose keys clients have changed since the erasure
   * @param skippedRowCount the rows that {@link PurgedKeyPolicy#SKIP} left out
   * @param undecidedRowCount the rows whose keys were reported
   * @param otherIncompleteShards those that never had a row of the backup, such as one that was
   *     erased too, or got slots from the erased shard below feature level 3
   * @param otherUnverifiedShards those that may have got slots from the erased shard and lack a row
   *     of the backup, but have purged, so that a client may have deleted its key
   */
  public record Summary(
      long rowCount,
      long supersededRowCount,
      long skippedRowCount,
      long undecidedRowCount,
      Set<Integer> otherIncompleteShards,
      Set<Integer> otherUnverifiedShards) {}

  private final CurrantClient client;
  private final TransferRuntime runtime;
  private final Importer.Options options;
  private final ClusterReader cluster;
  private final GenerationCheck generationCheck;
  private final BitSet slots = new BitSet();
  private final BitSet sampledSlots = new BitSet();

  /** Those that the shard may have owned after any of its losses. */
  private final BitSet suspectSlots;

  /** One row of each slot of the other shards, without its value. */
  private final List<Row> otherSlotRows = new ArrayList<>();

  private boolean hasPurged;

  /**
   * Selects the shard's slots, and those that it has handed off since its last loss. If only some
   * of its slots come from a shard that had a loss, the others are intact and left out.
   *
   * @throws IllegalArgumentException if there are none
   */
  public ShardRestore(
      CurrantClient client, TransferRuntime runtime, int shardIndex, Importer.Options options)
      throws IOException, InterruptedException {
    this.client = client;
    this.runtime = runtime;
    this.options = options;
    this.cluster = new ClusterReader(client, runtime);
    IntStream.range(0, Slots.SLOT_COUNT)
        .filter(slot -> client.getShardIndex(slot) == shardIndex)
        .forEach(slots::set);
    generationCheck = GenerationCheck.fetchInitialCheck(cluster);
    LossHistory history = cluster.fetchLossHistory();
    if (history == null) {
      suspectSlots = new BitSet();
      suspectSlots.set(0, Slots.SLOT_COUNT);
    } else {
      suspectSlots = history.selectEverAffectedSlots(shardIndex);
      BitSet lostSlots = history.selectSlots(losses -> !losses.isEmpty());
      if (slots.intersects(lostSlots)) {
        slots.and(lostSlots);
      }
      slots.or(history.selectAffectedSlots(shardIndex));
    }
    if (slots.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no shard " + shardIndex + " with slots; see 'currant cluster status'");
    }
  }

  /** Saves the rows at the speed of a bulk load, unless the shard has purged. Ignores failures. */
  public void backfillRows(RowReader backup) throws IOException, InterruptedException {
    RateLimiter rateLimiter = new RateLimiter(runtime, options.maxRowsPerSecond());
    BulkWriter writer =
        client.createBulkWriter(
            (_, _, _, error) -> hasPurged |= error.getReason() == ErrorReason.BACKFILL_AFTER_PURGE);
    if (generationCheck.getKnownLosses() != null) {
      writer.allowBackfillsAfterLoss();
    }
    Row firstRow = readRow(backup);
    if (firstRow != null) {
      refusePreviousRelease(firstRow);
    }
    for (Row row = firstRow; row != null && !hasPurged; row = readRow(backup)) {
      rateLimiter.awaitSendTime();
      writer.backfillRow(row.key(), row.value(), row.attributes());
    }
    writer.flushRows();
  }

  /** Reads each row's key, and saves the row with a conditional write if it is still missing. */
  public Summary fillRows(RowReader backup) throws IOException, InterruptedException {
    RowSender sender =
        new RowSender(
            client,
            runtime,
            WriteMode.FILL,
            options.purgedKeyPolicy(),
            options.undecidedKeyListener());
    sender.resumeSegment(new TreeMap<>(Map.of(0, Versions.NEVER_WRITTEN)));
    RateLimiter rateLimiter = new RateLimiter(runtime, options.maxRowsPerSecond());
    RowReader shardRows = () -> readRow(backup);
    long rowCount = 0;
    List<Row> rows = new ArrayList<>();
    do {
      rows.clear();
      shardRows.readRows(RowSender.READ_BATCH_ROW_COUNT, rows);
      // The sender reads by quorum, which is too slow for all rows.
      List<KeyState> states = cluster.readKeys(rows);
      for (int index = 0; index < rows.size(); index++) {
        if (!states.get(index).equalsRow() || states.get(index).mayStemFromUpdates()) {
          rateLimiter.awaitSendTime();
          sender.resendRow(rows.get(index));
        }
      }
      rowCount += rows.size();
    } while (!rows.isEmpty());
    sender.flushRows();
    if (generationCheck.mayHaveLoss(cluster)) {
      throw new IOException("a shard was erased, recovered by force or removed meanwhile");
    }
    Set<Integer> incompleteShards = new TreeSet<>();
    Set<Integer> unverifiedShards = new TreeSet<>();
    List<KeyState> states = cluster.readKeys(otherSlotRows);
    for (int index = 0; index < states.size(); index++) {
      int slot = Slots.computeSlot(otherSlotRows.get(index).key());
      long version = states.get(index).version();
      if (version == Versions.NEVER_WRITTEN) {
        incompleteShards.add(client.getShardIndex(slot));
      } else if (Versions.isPurgeBound(version) && suspectSlots.get(slot)) {
        unverifiedShards.add(client.getShardIndex(slot));
      }
    }
    unverifiedShards.removeAll(incompleteShards);
    return new Summary(
        rowCount,
        sender.getSupersededRowCount(),
        sender.getSkippedRowCount(),
        sender.getUndecidedRowCount(),
        incompleteShards,
        unverifiedShards);
  }

  /** Such a node stores nothing for an update that finds its key missing. */
  private void refusePreviousRelease(Row row) throws IOException, InterruptedException {
    if (options.purgedKeyPolicy() != PurgedKeyPolicy.WRITE
        && !cluster.readKeys(List.of(row)).getFirst().isComplete()) {
      throw new IllegalStateException(
          "the shard runs release 0.3.0, so a restore would revive the keys that GETDEL, DELIFEQ, HDEL or EXPIRE found missing; no row was sent. Pass --purged-keys=write to accept that");
    }
  }

  private @Nullable Row readRow(RowReader backup) throws IOException {
    Row row = backup.readRow();
    while (row != null && !slots.get(Slots.computeSlot(row.key()))) {
      sampleRow(row);
      row = backup.readRow();
    }
    return row;
  }

  private void sampleRow(Row row) {
    int slot = Slots.computeSlot(row.key());
    // A restore of all shards may not have written a row that had expired.
    if (!sampledSlots.get(slot) && !row.attributes().hasDeadline()) {
      sampledSlots.set(slot);
      otherSlotRows.add(new Row(row.key(), new byte[0], KeyAttributes.NONE));
    }
  }
}
