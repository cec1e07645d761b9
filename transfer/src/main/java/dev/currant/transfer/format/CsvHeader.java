package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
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
      CsvHeader header = parseHeader(sample, offset, index + 1, options);
      if (header != null
          && !(header.labelsKeyColumn(options)
              && hasLaterHeader(sample, lines, index, offset, options))) {
        titlesByLineNumber.forEach(
            (lineNumber, title) ->
                listener.reportWarning(lineNumber, "skipped above the header: " + title));
        header.checkNames();
        input.skipNBytes(offset);
        return header;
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

  /**
   * Returns whether {@link CsvRowWriter} can have written this header and all of {@code record}.
   */
  boolean isExportRow(CsvCells record) {
    List<byte[]> cells = record.cells;
    return isExportHeader()
        && cells.size() == names.size()
        && ((cells.getLast().length == 0 || Cells.isAttributeList(record.getText(cells.size() - 1)))
            ? cells.stream().noneMatch(Cells::hasBase64Prefix)
            : Cells.isBase64Encoding(record.getText(cells.size() - 1)));
  }

  /** Returns whether {@code line}, with its quotes taken as text, has one cell per column. */
  boolean matchesCellCount(String line) {
    int cellCount = (int) line.chars().filter(character -> character == separator).count() + 1;
    return cellCount <= names.size()
        && names.subList(cellCount, names.size()).stream().allMatch(String::isEmpty);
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

  /** Returns null unless the record at {@code offset} names the required columns. */
  private static @Nullable CsvHeader parseHeader(
      byte[] sample, int offset, int lineNumber, ReadOptions options) throws IOException {
    for (int index = 0; index < SEPARATORS.length(); index++) {
      char separator = SEPARATORS.charAt(index);
      CsvHeader header =
          new CsvHeader(
              lineNumber, separator, parseNames(sample, offset, separator, options.trimsCells()));
      if (header.hasRequiredColumns(options)) {
        return header;
      }
    }
    return null;
  }

  private static boolean hasLaterHeader(
      byte[] sample, String[] lines, int lineIndex, int lineOffset, ReadOptions options)
      throws IOException {
    int offset = lineOffset;
    for (int index = lineIndex + 1; index < Math.min(lines.length, MAX_LINE_NUMBER); index++) {
      offset += lines[index - 1].length();
      CsvHeader header = parseHeader(sample, offset, index + 1, options);
      if (header != null && !header.labelsKeyColumn(options)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the key column's name follows a label, as in the title "Sorted by:,SKU". */
  private boolean labelsKeyColumn(ReadOptions options) {
    int keyIndex = findColumn(options.getKeyFieldName());
    return keyIndex > 0 && names.get(keyIndex - 1).endsWith(":");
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
    if (CsvRowWriter.CHANGE_COLUMNS.stream().allMatch(name -> findColumn(name) >= 0)) {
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

  private static List<String> parseNames(
      byte[] sample, int offset, char separator, boolean trimsCells) throws IOException {
    InputStream input = new ByteArrayInputStream(sample, offset, sample.length - offset);
    try (CsvReader<CsvCells> parser =
        new CsvCells(trimsCells).createParser(input, separator, Quoting.DOUBLE, false)) {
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
