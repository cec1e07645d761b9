package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.client.ScanPage;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Slots;
import dev.currant.transfer.format.BackupReader;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a backup file, and compares a cluster with it. */
public final class Backups {
  private static final int MAX_REPORTED_KEY_COUNT = 20;

  private Backups() {}

  /**
   * Reads the whole file and returns its row count.
   *
   * @throws IllegalArgumentException if it is truncated or damaged
   */
  public static long checkFile(Path file, ProgressDisplay display) throws IOException {
    try (InputStream input = display.openFileAtStart("checking", file)) {
      RowReader reader = new BackupReader(input);
      long rowCount = 0;
      while (reader.readRow() != null) {
        rowCount++;
      }
      return rowCount;
    }
  }

  public static boolean isClusterEmpty(CurrantClient client)
      throws IOException, InterruptedException {
    ClusterReader reader = new ClusterReader(client);
    ScanPage page = reader.readPage(0);
    while (ClusterReader.listRows(page).isEmpty() && page.nextCursor() != 0) {
      page = reader.readPage(page.nextCursor());
    }
    return ClusterReader.listRows(page).isEmpty();
  }

  /**
   * Compares every key and value, and returns the row count. A scan and a backup have the same
   * order whatever the shard counts, so one pass over each finds every difference.
   *
   * @throws IllegalStateException if the cluster and the backup differ
   */
  public static long compareCluster(CurrantClient client, Path file, ProgressDisplay display)
      throws IOException, InterruptedException {
    try (InputStream input = display.openFileAtStart("comparing", file)) {
      ClusterReader cluster = new ClusterReader(client);
      Comparison comparison = new Comparison(cluster, new BackupReader(input), display);
      cluster.scanCluster(comparison::comparePage);
      return comparison.finishComparison();
    }
  }

  /** Matches the two sequences one slot at a time, since the order within a slot is unspecified. */
  private static final class Comparison {
    private final ClusterReader cluster;
    private final RowReader backup;
    private final ProgressDisplay display;
    private final Map<ByteBuffer, Row> unmatchedRows = new HashMap<>();
    private @Nullable Row nextRow;
    private int currentSlot = -1;
    private long rowCount;
    private long differenceCount;

    Comparison(ClusterReader cluster, RowReader backup, ProgressDisplay display)
        throws IOException {
      this.cluster = cluster;
      this.backup = backup;
      this.display = display;
      this.nextRow = backup.readRow();
    }

    void comparePage(ScanPage page) throws IOException, InterruptedException {
      for (Row row : ClusterReader.listRows(page)) {
        byte[] key = row.key();
        advanceToSlot(Slots.computeSlot(key));
        Row expected = takeRow(key);
        if (expected == null) {
          reportDifference(key, "is not in the backup");
        } else {
          compareRows(
              row,
              row.attributes().isDeleted() && cluster.mayHaveExpired(expected)
                  ? expected.toExpired()
                  : expected);
        }
      }
    }

    private void compareRows(Row row, Row expected) {
      if (!Arrays.equals(expected.value(), row.value())) {
        reportDifference(row.key(), "has another value than in the backup");
      } else if (!expected.attributes().equals(row.attributes())) {
        reportDifference(
            row.key(), "has another type, deadline or sequence number than in the backup");
      }
    }

    long finishComparison() throws IOException, InterruptedException {
      advanceToSlot(Slots.SLOT_COUNT);
      if (differenceCount > 0) {
        throw new IllegalStateException(
            "the cluster differs from the backup in " + differenceCount + " keys");
      }
      return rowCount;
    }

    /** Reads ahead within the slot only as far as {@code key}, so equal sides need no memory. */
    private @Nullable Row takeRow(byte[] key) throws IOException, InterruptedException {
      Row row = unmatchedRows.isEmpty() ? null : unmatchedRows.remove(ByteBuffer.wrap(key));
      if (row != null) {
        return row;
      }
      row = readRowBelow(currentSlot + 1);
      while (row != null && !Arrays.equals(row.key(), key)) {
        unmatchedRows.put(ByteBuffer.wrap(row.key()), row);
        row = readRowBelow(currentSlot + 1);
      }
      return row;
    }

    private void advanceToSlot(int slot) throws IOException, InterruptedException {
      if (slot == currentSlot) {
        return;
      }
      currentSlot = slot;
      unmatchedRows.values().forEach(this::reportMissingRow);
      unmatchedRows.clear();
      for (Row row = readRowBelow(slot); row != null; row = readRowBelow(slot)) {
        reportMissingRow(row);
      }
    }

    private @Nullable Row readRowBelow(int endSlot) throws IOException, InterruptedException {
      Row row = nextRow;
      if (row == null || Slots.computeSlot(row.key()) >= endSlot) {
        return null;
      }
      if (row.attributes().hasDeadline()) {
        cluster.measureClusterClock();
      }
      nextRow = backup.readRow();
      rowCount++;
      return row;
    }

    private void reportMissingRow(Row row) {
      if (!cluster.mayHaveExpired(row)
          || row.attributes().sequence() != KeyAttributes.NO_SEQUENCE) {
        reportDifference(row.key(), "is missing from the cluster");
      }
    }

    private void reportDifference(byte[] key, String difference) {
      if (++differenceCount <= MAX_REPORTED_KEY_COUNT) {
        display.printMessage("the key " + Cells.quoteBytes(key) + " " + difference);
      }
    }
  }
}
