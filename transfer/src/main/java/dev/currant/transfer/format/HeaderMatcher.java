package dev.currant.transfer.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Recognizes a further header among a CSV file's records, as where files were joined. */
final class HeaderMatcher {
  /** How a record resembles the header. */
  enum Match {
    NONE,
    /** A cell names the key column, which data may do too. */
    KEY_NAME,
    /** The same columns in the same order. */
    SAME_COLUMNS,
    REORDERED_COLUMNS,
    /** Probably a header, with a column renamed, added or left out. */
    OTHER_COLUMNS
  }

  private final Map<String, Integer> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final CsvHeader header;
  private final int keyIndex;

  /** Whether a header needs no name but the key column's. */
  private final boolean requiresOnlyKey;

  private long recordCount;

  HeaderMatcher(CsvHeader header, ReadOptions options) {
    this.header = header;
    this.keyIndex = header.findColumn(options.getKeyFieldName());
    this.requiresOnlyKey = options.keyColumn() != null || options.keysOnly();
    for (int index = 0; index < header.names().size(); index++) {
      columnsByName.put(header.names().get(index), index);
    }
    columnsByName.remove("");
  }

  /** Must get every record after the header that is not blank. */
  Match matchRecord(CsvCells record) {
    recordCount++;
    if (header.isExportRow(record)) {
      return Match.NONE;
    }
    List<Integer> columns = new ArrayList<>();
    int nameCount = 0;
    boolean repeatsKeyName = false;
    for (int index = 0; index < record.cells.size(); index++) {
      // After a byte-order mark, the parser takes quotes for text.
      String text = record.getText(index);
      String name =
          Cells.stripSpaces(text.startsWith("\ufeff") ? text.substring(1).replace("\"", "") : text);
      nameCount += name.isEmpty() ? 0 : 1;
      repeatsKeyName |= index == keyIndex && name.equalsIgnoreCase(header.names().get(keyIndex));
      Integer column = columnsByName.get(name);
      if (column != null && !columns.contains(column)) {
        columns.add(column);
      }
    }
    if (columns.size() == columnsByName.size() && columns.size() == nameCount) {
      return columns.equals(columns.stream().sorted().toList())
          ? Match.SAME_COLUMNS
          : Match.REORDERED_COLUMNS;
    }
    if (!columns.contains(keyIndex)) {
      return columns.size() > 1 && 2 * columns.size() >= columnsByName.size()
          ? Match.OTHER_COLUMNS
          : Match.NONE;
    }
    // If the first record could be the header, the line before it may be a title.
    return columns.size() > 1 || (requiresOnlyKey && (repeatsKeyName || recordCount == 1))
        ? Match.OTHER_COLUMNS
        : Match.KEY_NAME;
  }
}
