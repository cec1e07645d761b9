package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.protocol.Versions;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** How many of a file's rows were compared with the cluster, and how many differ. */
public record RowComparison(long rowCount, long differenceCount) {
  /** Reads each row's key, and prints a line for each difference. */
  public static RowComparison compareRows(
      CurrantClient client, RowReader source, PrintWriter output)
      throws IOException, InterruptedException {
    ClusterReader cluster = new ClusterReader(client);
    RowReader reader = new LastRowFilter(source, Importer.BATCH_ROW_COUNT);
    long rowCount = 0;
    long differenceCount = 0;
    while (true) {
      List<Row> rows = new ArrayList<>();
      reader.readRows(RowSender.READ_BATCH_ROW_COUNT, rows);
      if (rows.isEmpty()) {
        return new RowComparison(rowCount, differenceCount);
      }
      List<ReadResult> results = cluster.readKeys(rows);
      for (int index = 0; index < rows.size(); index++) {
        if (!Arrays.equals(rows.get(index).value(), results.get(index).getValue())) {
          differenceCount++;
          output.println(
              Cells.quoteBytes(rows.get(index).key())
                  + " "
                  + describeDifference(results.get(index)));
        }
      }
      rowCount += rows.size();
    }
  }

  private static String describeDifference(ReadResult current) {
    if (!Versions.isWritten(current.getVersion())) {
      return "is missing";
    }
    if (Versions.isBackfill(current.getVersion())) {
      return "was backfilled with another value";
    }
    Instant time = Instant.ofEpochSecond(0, current.getVersion());
    return (current.getValue() == null ? "was deleted at " : "got another value at ") + time;
  }
}
