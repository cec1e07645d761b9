package dev.currant.transfer.format;

import org.jspecify.annotations.Nullable;

/**
 * How to interpret a text file.
 *
 * @param keyColumn if not null, this field is the key and the others become a JSON object
 * @param trimsCells whether white space around unquoted CSV cells is removed
 * @param quoting null to detect it, and to stop where it is ambiguous
 * @param keysOnly whether only the keys are read; every value is then empty
 */
public record ReadOptions(
    @Nullable String keyColumn, boolean trimsCells, @Nullable Quoting quoting, boolean keysOnly) {
  ReadOptions(@Nullable String keyColumn, boolean trimsCells, @Nullable Quoting quoting) {
    this(keyColumn, trimsCells, quoting, false);
  }

  /** Returns whether a row may be a write from {@code export --since}, whose key must stay. */
  boolean checksDeletedField() {
    return keysOnly && Cells.matchesName(getKeyFieldName(), Cells.KEY_FIELD);
  }

  String getKeyFieldName() {
    return keyColumn == null ? Cells.KEY_FIELD : keyColumn;
  }
}
