package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on, and finds the keys that occur more than once, however far apart. Not thread-safe.
 */
public final class RepeatedKeyFinder implements RowReader, Closeable {
  private static final byte[] NO_PAYLOAD = {};
  private static final int MAX_EXAMPLE_COUNT = 10;

  /**
   * The repeated keys of a file.
   *
   * @param replacedRowCount the rows that a later row of the same key follows
   * @param examples quoted keys with their row counts
   */
  public record Report(long keyCount, long replacedRowCount, List<String> examples) {}

  private final RowReader source;
  private final KeyPartitions keys;

  /** Creates {@code directory} and a file in it only if the keys exceed a block. */
  public RepeatedKeyFinder(RowReader source, Path directory) {
    this.source = source;
    this.keys = new KeyPartitions(directory, 0);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    Row row = source.readRow();
    if (row != null) {
      keys.addKey(row.key(), NO_PAYLOAD);
    }
    return row;
  }

  /** Call it after the last row. */
  public Report findRepeatedKeys() throws IOException {
    long keyCount = 0;
    long replacedRowCount = 0;
    List<String> examples = new ArrayList<>();
    for (int index = 0; index < KeyPartitions.PARTITION_COUNT; index++) {
      Map<String, Long> rowCounts = new HashMap<>();
      keys.visitPartition(index, (key, _) -> rowCounts.merge(key, 1L, Long::sum));
      for (Map.Entry<String, Long> entry : rowCounts.entrySet()) {
        replacedRowCount += entry.getValue() - 1;
        if (entry.getValue() > 1 && ++keyCount <= MAX_EXAMPLE_COUNT) {
          String key = Cells.quoteBytes(entry.getKey().getBytes(ISO_8859_1));
          examples.add(key + " (" + entry.getValue() + " rows)");
        }
      }
    }
    return new Report(keyCount, replacedRowCount, examples);
  }

  @Override
  public void close() throws IOException {
    keys.close();
  }
}
