package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first record that names the required columns. The separator is the one under which it does.
 *
 * @param names without surrounding white space; a column without a name has an empty one
 */
record CsvHeader(int lineNumber, char separator, List<String> names) {
  static final int SAMPLE_BYTES = 1 << 20;
  private static final int MAX_LINE_NUMBER = 50;
  private static final String SEPARATORS = ",;\t|";

  /** Leaves {@code input} at the start of the header. Returns null for a blank file. */
  static @Nullable CsvHeader findHeader(
      InputStream input, ReadOptions options, InputListener listener) throws IOException {
    byte[] sample = peekSample(input);
    // Each line keeps its terminator, so that the lengths add up to offsets.
    String[] lines =
        new String(sample, ISO_8859_1).split("(?<=\n)|(?<=\r)(?!\n)", MAX_LINE_NUMBER + 1);
    Map<Integer, String> titlesByLineNumber = new LinkedHashMap<>();
    int offset = 0;
    for (int index = 0; index < Math.min(lines.length, MAX_LINE_NUMBER); index++) {
      for (int separatorIndex = 0; separatorIndex < SEPARATORS.length(); separatorIndex++) {
        char separator = SEPARATORS.charAt(separatorIndex);
        CsvHeader header =
            new CsvHeader(index + 1, separator, parseNames(sample, offset, separator));
        if (header.hasRequiredColumns(options)) {
          titlesByLineNumber.forEach(
              (lineNumber, title) ->
                  listener.reportWarning(lineNumber, "skipped above the header: " + title));
          header.checkNames();
          input.skipNBytes(offset);
          return header;
        }
      }
      if (!lines[index].matches("[\\s" + SEPARATORS + "]*")) {
        titlesByLineNumber.put(
            index + 1,
            Cells.quoteText(new String(lines[index].trim().getBytes(ISO_8859_1), UTF_8)));
      }
      offset += lines[index].length();
    }
    if (offset == sample.length && titlesByLineNumber.isEmpty()) {
      return null;
    }
    throw new IllegalArgumentException(
        "no header with %s in the first %d lines, of which the first is %s. The file must be UTF-8 CSV, separated by commas, semicolons or tabs; see also --key-column and --format"
            .formatted(
                describeRequiredColumns(options),
                MAX_LINE_NUMBER,
                titlesByLineNumber.values().stream().findFirst().orElse("blank")));
  }

  /** Returns the next bytes of {@code input} without consuming them. */
  static byte[] peekSample(InputStream input) throws IOException {
    input.mark(SAMPLE_BYTES);
    byte[] sample = input.readNBytes(SAMPLE_BYTES);
    input.reset();
    return sample;
  }

  /** Returns whether this is the header that {@link CsvRowWriter} writes. */
  boolean isExportHeader() {
    return separator == ',' && names.equals(CsvRowWriter.ROW_COLUMNS);
  }

  /** Returns whether {@code line}, with its quotes taken as text, has one cell per column. */
  boolean matchesCellCount(String line) {
    int cellCount = (int) line.chars().filter(character -> character == separator).count() + 1;
    return cellCount <= names.size()
        && names.subList(cellCount, names.size()).stream().allMatch(String::isEmpty);
  }

  /**
   * Returns the column that each non-blank cell of {@code record} names, or null unless it names
   * every column and holds nothing else.
   */
  @Nullable List<Integer> findNamedColumns(CsvCells record) {
    List<Integer> columns = new ArrayList<>();
    for (int index = 0; index < record.cells.size(); index++) {
      // After a byte-order mark, the parser takes quotes for text.
      String text = record.getText(index);
      String name = text.startsWith("\ufeff") ? text.substring(1).replace("\"", "") : text;
      if (!name.isBlank()) {
        int column = findColumn(name);
        if (column < 0 || columns.contains(column)) {
          return null;
        }
        columns.add(column);
      }
    }
    return columns.size() == names.size() - Collections.frequency(names, "") ? columns : null;
  }

  /** Returns -1 if no column has the name. */
  int findColumn(String name) {
    for (int index = 0; index < names.size(); index++) {
      if (Cells.matchesName(names.get(index), name)) {
        return index;
      }
    }
    return -1;
  }

  private static String describeRequiredColumns(ReadOptions options) {
    String keyColumn = "the column " + Cells.quoteText(options.getKeyFieldName());
    if (options.keysOnly()) {
      return keyColumn + " (--lines reads a plain list of keys)";
    }
    return options.keyColumn() == null
        ? "the columns key and value"
        : keyColumn + " and at least one other";
  }

  private boolean hasRequiredColumns(ReadOptions options) {
    boolean hasValue =
        options.keyColumn() == null
            ? findColumn(Cells.VALUE_FIELD) >= 0
            : names.stream().filter(name -> !name.isEmpty()).count() > 1;
    return findColumn(options.getKeyFieldName()) >= 0 && (hasValue || options.keysOnly());
  }

  private void checkNames() {
    if (names.equals(CsvRowWriter.CHANGE_COLUMNS)) {
      throw new IllegalArgumentException(
          "the file is from 'export --since', and mixes writes with deletes");
    }
    Set<String> seenNames = new HashSet<>();
    for (String name : names) {
      if (name.indexOf('\ufffd') >= 0) {
        throw new IllegalArgumentException("line " + lineNumber + ": " + Cells.NOT_UTF8_CAUSE);
      }
      if (!name.isEmpty() && !seenNames.add(name.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "line %d: the header has the column %s twice"
                .formatted(lineNumber, Cells.quoteText(name)));
      }
    }
  }

  private static List<String> parseNames(byte[] sample, int offset, char separator)
      throws IOException {
    InputStream input = new ByteArrayInputStream(sample, offset, sample.length - offset);
    try (CsvReader<CsvCells> parser =
        new CsvCells(true).createParser(input, separator, Quoting.DOUBLE, false)) {
      return parser.stream()
          .findFirst()
          .map(
              record ->
                  IntStream.range(0, record.cells.size())
                      .mapToObj(record::getText)
                      .map(Cells::stripSpaces)
                      .toList())
          .orElse(List.of());
    } catch (CsvParseException exception) {
      // A title, or a header under another separator, need not be valid CSV.
      return List.of();
    }
  }
}
