package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.client.ScanPage;
import dev.currant.protocol.Slots;
import dev.currant.transfer.format.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import me.tongfei.progressbar.ProgressBar;

/** Writes every row of a cluster to a file, for an export or a backup. */
public final class Exporter {
  @FunctionalInterface
  public interface WriterFactory {
    RowWriter createWriter(OutputStream output) throws IOException;
  }

  private Exporter() {}

  /** Returns whether {@code path} is written directly, so that it may be standard output. */
  public static boolean isStream(Path path) throws IOException {
    return AtomicOutputFile.isStream(path);
  }

  /** Returns the row count. After a failure, an earlier file of that name is unchanged. */
  public static long exportRows(
      CurrantClient client, Path path, WriterFactory factory, ProgressDisplay display)
      throws IOException, InterruptedException {
    AtomicLong rowCount = new AtomicLong();
    try (AtomicOutputFile file = new AtomicOutputFile(path);
        ProgressBar bar =
            display.createBar("writing", Slots.SLOT_COUNT).setUnit(" slots", 1).build()) {
      RowWriter writer = factory.createWriter(file.getStream());
      new ClusterReader(client)
          .scanCluster(
              page -> {
                for (int index = 0; index < page.keys().size(); index++) {
                  writer.writeRow(page.keys().get(index), page.values().get(index));
                }
                rowCount.addAndGet(page.keys().size());
                long cursor = page.nextCursor() == 0 ? ScanPage.END_CURSOR : page.nextCursor();
                bar.stepTo(cursor * Slots.SLOT_COUNT / ScanPage.END_CURSOR);
              });
      writer.finishFile();
      file.commitFile();
    }
    return rowCount.get();
  }
}
