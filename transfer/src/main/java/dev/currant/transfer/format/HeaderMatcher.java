package dev.currant.transfer.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Recognizes a further header among a CSV file's records, as where files were joined. Where names
 * do not decide, the <em>numeric columns</em> do: those with a digit in most rows so far, and none
 * in their name.
 */
final class HeaderMatcher {
  /** How a record resembles the header. */
  enum Match {
    NONE,
    /** A cell names the key column, which data may do too. */
    KEY_NAME,
    /** Every cell but the key names its own column, so later rows have one meaning either way. */
    VALUE_NAMES,
    /** The same columns at the same indexes. */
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

  /** Whether the header spells the key column's name exactly as the options do. */
  private final boolean hasExactKeyName;

  /** By column, the rows that have a digit there. */
  private final long[] digitRowCounts;

  private long rowCount;
  private boolean hasKeyNameInData;

  HeaderMatcher(CsvHeader header, ReadOptions options) {
    this.header = header;
    this.keyIndex = header.findColumn(options.getKeyFieldName());
    this.requiresOnlyKey = options.keyColumn() != null || options.keysOnly();
    this.hasExactKeyName = header.names().contains(options.getKeyFieldName());
    this.digitRowCounts = new long[header.names().size()];
    for (int index = 0; index < header.names().size(); index++) {
      columnsByName.put(header.names().get(index), index);
    }
    columnsByName.remove("");
  }

  /** Must get every record after the header that is not blank. */
  Match matchRecord(CsvCells record) {
    if (header.isExportRow(record)) {
      return Match.NONE;
    }
    Match match = matchNames(record);
    hasKeyNameInData |= match == Match.KEY_NAME;
    if (match != Match.SAME_COLUMNS) {
      rowCount++;
      for (int index = 0; index < digitRowCounts.length; index++) {
        digitRowCounts[index] += hasDigit(record, index) ? 1 : 0;
      }
    }
    return match;
  }

  private Match matchNames(CsvCells record) {
    List<Integer> columns = new ArrayList<>();
    int nameCount = 0;
    boolean hasMovedName = false;
    boolean repeatsKeyName = false;
    boolean repeatsKeySpelling = false;
    for (int index = 0; index < record.cells.size(); index++) {
      // After a byte-order mark, the parser takes quotes for text.
      String text = record.getText(index);
      String name =
          Cells.stripSpaces(text.startsWith("\ufeff") ? text.substring(1).replace("\"", "") : text);
      nameCount += name.isEmpty() ? 0 : 1;
      Integer column = columnsByName.get(name);
      if (column != null) {
        hasMovedName |= column != index;
        repeatsKeyName |= column == keyIndex && index == keyIndex;
        repeatsKeySpelling |= name.equals(header.names().get(keyIndex));
        if (!columns.contains(column)) {
          columns.add(column);
        }
      }
    }
    if (columns.isEmpty()) {
      return Match.NONE;
    }
    if (columns.size() == columnsByName.size() && columns.size() == nameCount) {
      return hasMovedName ? Match.REORDERED_COLUMNS : Match.SAME_COLUMNS;
    }
    boolean namesKey = columns.contains(keyIndex);
    Match dataMatch = namesKey ? Match.KEY_NAME : Match.NONE;
    int[] numericColumns = findNumericColumns();
    long textCellCount =
        Arrays.stream(numericColumns).filter(index -> !hasDigit(record, index)).count();
    if (columns.size() > 1 && (namesKey || 2 * columns.size() >= columnsByName.size())) {
      if (textCellCount > 0 || repeatsKeyName) {
        return Match.OTHER_COLUMNS;
      }
      if (!namesKey && Arrays.binarySearch(numericColumns, keyIndex) >= 0) {
        return dataMatch;
      }
      return !hasMovedName && columns.size() == columnsByName.size() - 1
          ? Match.VALUE_NAMES
          : Match.OTHER_COLUMNS;
    }
    // If the first record could be the header, the line before it may be a title.
    boolean mayFollowTitle = rowCount == 0 && namesKey && (repeatsKeySpelling || !hasExactKeyName);
    boolean lacksNumbers =
        textCellCount == numericColumns.length
            && textCellCount >= (repeatsKeyName && !hasKeyNameInData ? 1 : 2);
    return requiresOnlyKey
            && (mayFollowTitle || lacksNumbers || (repeatsKeyName && repeatsKeySpelling))
        ? Match.OTHER_COLUMNS
        : dataMatch;
  }

  private int[] findNumericColumns() {
    return IntStream.range(0, digitRowCounts.length)
        .filter(index -> 2 * digitRowCounts[index] > rowCount)
        .filter(index -> header.names().get(index).chars().noneMatch(Character::isDigit))
        .toArray();
  }

  private static boolean hasDigit(CsvCells record, int index) {
    for (byte character :
        index < record.cells.size() ? record.cells.get(index) : Cells.EMPTY_VALUE) {
      if (character >= '0' && character <= '9') {
        return true;
      }
    }
    return false;
  }
}
