package dev.currant.transfer;

import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantClient;
import dev.currant.client.ScanPage;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.Slots;
import dev.currant.transfer.format.ChangeWriter;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes all rows of a cluster, or the changed ones, to a file. */
public final class Exporter {
  @FunctionalInterface
  public interface WriterFactory {
    RowWriter createWriter(OutputStream output) throws IOException;
  }

  /** A later loss clock is that of a leading shard, and says nothing about the time of the loss. */
  private static final long MAX_CLOCK_LEAD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private Exporter() {}

  /** Returns whether {@code path} is written directly, so that it may be standard output. */
  public static boolean isStream(Path path) throws IOException {
    return AtomicOutputFile.isStream(path);
  }

  /**
   * Returns the row count. After a failure, an earlier file of that name is unchanged.
   *
   * @param startWallNanos the Unix time before the command first waited for the cluster
   */
  public static long exportRows(
      CurrantClient client,
      Path path,
      WriterFactory factory,
      ProgressDisplay display,
      long startWallNanos)
      throws IOException, InterruptedException {
    AtomicLong rowCount = new AtomicLong();
    try (AtomicOutputFile file = new AtomicOutputFile(path);
        ProgressDisplay.Bar bar = display.createBar("writing", Slots.SLOT_COUNT, " slots", 1)) {
      ClusterReader cluster = new ClusterReader(client);
      GenerationCheck check = GenerationCheck.fetchInitialCheck(cluster);
      // The first generations are the new ones if a shard was down until its erasure.
      long endWallNanos = TransferRuntime.SYSTEM.getWallNanos() + MAX_CLOCK_LEAD_NANOS;
      if (check.hasLossBetween(startWallNanos, endWallNanos)) {
        throw createLossException();
      }
      RowWriter writer = factory.createWriter(file.getStream());
      cluster.scanCluster(
          page -> {
            for (Row row : ClusterReader.listRows(page)) {
              if (writer.keepsDeletedKeys() || !row.attributes().isDeleted()) {
                writer.writeRow(row);
                rowCount.incrementAndGet();
              }
            }
            long cursor = page.nextCursor() == 0 ? ScanPage.END_CURSOR : page.nextCursor();
            bar.progress().stepTo(cursor * Slots.SLOT_COUNT / ScanPage.END_CURSOR);
          });
      if (check.mayHaveLoss(cluster)) {
        throw check.findsLoss(cluster)
            ? createLossException()
            : new IOException(
                "a reshard has removed a shard meanwhile. Below feature level 3, it cannot be checked for an erasure or a forced recovery, so the output could lack rows. If it had none, run the command again");
      }
      writer.finishFile();
      file.commitFile();
    }
    return rowCount.get();
  }

  private static IOException createLossException() {
    return new IOException(
        "a shard was erased or recovered by force meanwhile, so the output would lack rows. Keep the earlier file until that shard is restored");
  }

  /** The outcome of {@link #exportChanges}. */
  public record ChangeSummary(long rowCount, String nextCursor) {}

  /** Writes the rows that changed from {@code cursor} until the call. */
  public static ChangeSummary exportChanges(
      CurrantClient client, String cursor, Path path, FileFormat format)
      throws IOException, InterruptedException {
    // The client reports a malformed cursor like an expired one, which is no invalid input.
    var _ = ChangeCursor.parseCursor(cursor, client.getClusterId(), _ -> 0);
    ClusterReader reader = new ClusterReader(client);
    ChangePage page = reader.readChanges(cursor);
    long rowCount = 0;
    try (AtomicOutputFile file = new AtomicOutputFile(path)) {
      ChangeWriter writer = format.createChangeWriter(file.getStream());
      while (true) {
        for (Change change : page.changes()) {
          writer.writeChange(change.key(), change.value(), change.version(), change.attributes());
        }
        rowCount += page.changes().size();
        if (page.caughtUp()) {
          break;
        }
        page = reader.readChanges(page.nextCursor());
      }
      writer.finishFile();
      file.commitFile();
    }
    return new ChangeSummary(rowCount, page.nextCursor());
  }

  /** Returns a cursor whose changes complete a later export through {@code client}. */
  public static String fetchCursor(CurrantClient client) throws IOException, InterruptedException {
    return new ClusterReader(client).fetchChangeCursor();
  }

  public static void writeCursor(Path path, String cursor) throws IOException {
    try (AtomicOutputFile file = new AtomicOutputFile(path)) {
      file.getStream().write((cursor + "\n").getBytes(StandardCharsets.US_ASCII));
      file.commitFile();
    }
  }
}
