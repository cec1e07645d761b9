package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.CurrantClient;
import dev.currant.client.RequestOptions;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.transfer.ClusterReader.KeyState;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a backfill's rows on, and afterwards finds those that lost to an atomic update. Unlike a
 * write, such an update needed the row: it found the key missing, or built on an earlier backfill.
 * Not thread-safe.
 */
public final class BackfillCheck implements RowReader, Closeable {
  /** The value's digest, the type, the deadline and the sequence number. */
  private static final int PAYLOAD_BYTES = 3 * Long.BYTES + 1;

  private static final List<KeyAttributes.Type> TYPES = List.of(KeyAttributes.Type.values());

  /** A key's last row, whose value is a digest. */
  private record ExpectedRow(Row row, boolean isRepeated) {}

  private final RowReader source;
  private final KeyPartitions rows;

  /** {@code directory} needs room for the keys. */
  public BackfillCheck(RowReader source, Path directory) {
    this.source = source;
    this.rows = new KeyPartitions(directory, PAYLOAD_BYTES);
  }

  /**
   * Refuses a cluster that has lost writes, unless the policy is {@code WRITE}. A backfill cannot
   * lose to those writes, nor to the rows that {@link ShardRestore} has loaded in their place.
   */
  public static void requireWholeHistory(CurrantClient client, PurgedKeyPolicy policy)
      throws IOException, InterruptedException {
    if (policy != PurgedKeyPolicy.WRITE
        && GenerationCheck.fetchInitialCheck(new ClusterReader(client)).hasEarlierLoss()) {
      throw new IllegalStateException(
          "a shard was erased or recovered by force, or lost a disk while another voter rebooted, so a backfill could undo that shard's earlier writes and deletes, even restored ones; no row was sent. Take a new dump, and pass --purged-keys=write");
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    Row row = source.readRow();
    if (row != null) {
      KeyAttributes attributes = row.attributes();
      byte[] payload = new byte[PAYLOAD_BYTES];
      ByteBuffer.wrap(payload)
          .put(digestValue(row.value()))
          .put((byte) TYPES.indexOf(attributes.type()))
          .putLong(attributes.deadlineMillis())
          .putLong(attributes.sequence());
      rows.addKey(row.key(), payload);
    }
    return row;
  }

  /**
   * Reads every key, gives {@code listener} a line for each whose row may have lost to an update,
   * and returns their number.
   *
   * @param startBounds see {@link Importer.Summary#startBounds}
   */
  public long reportLostRows(
      CurrantClient client,
      TransferRuntime runtime,
      NavigableMap<Integer, Long> startBounds,
      Consumer<String> listener)
      throws IOException, InterruptedException {
    // An update that raced with the last rows has its outcome by then.
    runtime.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RequestOptions.DEFAULT.getDeadlineMillis()));
    ClusterReader cluster = new ClusterReader(client, runtime);
    long lostRowCount = 0;
    for (int partitionIndex = 0; partitionIndex < KeyPartitions.PARTITION_COUNT; ) {
      List<ExpectedRow> batch = new ArrayList<>();
      while (partitionIndex < KeyPartitions.PARTITION_COUNT
          && batch.size() < RowSender.READ_BATCH_ROW_COUNT) {
        addPartition(partitionIndex++, batch);
      }
      List<KeyState> states =
          cluster.readKeys(
              batch.stream().map(ExpectedRow::row).toList(), BackfillCheck::digestValue);
      for (int index = 0; index < batch.size(); index++) {
        byte[] key = batch.get(index).row().key();
        long bound = startBounds.floorEntry(Slots.computeSlot(key)).getValue();
        String cause = findLossCause(states.get(index), bound, batch.get(index).isRepeated());
        if (cause != null) {
          lostRowCount++;
          listener.accept(Cells.quoteBytes(key) + " " + cause);
        }
      }
    }
    return lostRowCount;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private void addPartition(int partitionIndex, List<ExpectedRow> target) throws IOException {
    Map<String, ExpectedRow> lastRows = new HashMap<>();
    rows.visitPartition(
        partitionIndex,
        (key, payload) -> {
          byte[] digest = new byte[Long.BYTES];
          payload.get(digest);
          KeyAttributes attributes =
              new KeyAttributes(TYPES.get(payload.get()), payload.getLong(), payload.getLong());
          Row row = new Row(key.getBytes(ISO_8859_1), digest, attributes);
          lastRows.put(key, new ExpectedRow(row, lastRows.containsKey(key)));
        });
    target.addAll(lastRows.values());
  }

  /** Returns null if the key holds its row, a blind write, or updates of either. */
  private static @Nullable String findLossCause(KeyState state, long bound, boolean isRepeated) {
    long blindVersion = state.metadata().blindWriteVersion();
    if (state.equalsRow() || Versions.isBackfill(state.version())) {
      return null;
    } else if (Versions.isUpperBound(blindVersion)) {
      return "differs from its row, and the cluster cannot tell whether an atomic update came before that row";
    } else if (blindVersion == Versions.NEVER_WRITTEN) {
      return "got an atomic update while it was missing, before its row arrived";
    } else if (Versions.isBackfill(blindVersion)
        && (isRepeated || Versions.getStamp(blindVersion) <= bound)) {
      return "got an atomic update, or expired, after an earlier backfilled row";
    }
    return null;
  }

  private static byte[] digestValue(byte[] value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(KeyHash.hashKey(value)).array();
  }
}
