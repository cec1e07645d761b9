package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.currant.protocol.KeyAttributes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Reads RFC 4180 CSV, and what spreadsheets add to it. */
final class CsvRowReader implements RowReader {
  private static final String TOTAL_KEY = "total";

  private final InputListener listener;
  private final CsvHeader header;
  private final CsvCells record;
  private final Iterator<CsvCells> records;
  private final int keyIndex;
  private final boolean keysOnly;
  private final boolean hasKeyColumn;
  private final boolean isQuotingDetected;

  /** An export ends its lines with CRLF. It can be interrupted within a row's attributes. */
  private final boolean hasExportLineEnding;

  /** -1 if the value is a JSON object of the other columns. */
  private final int valueIndex;

  private final int encodingIndex;

  /** -1 unless {@link ReadOptions#checksDeletedField}. */
  private final int deletedIndex;

  private final HeaderMatcher headerMatcher;
  private final UnmarkedHashParser hashParser;
  private final int requiredCellCount;
  private final int firstNamedIndex;
  private final ByteArrayOutputStream jsonBytes = new ByteArrayOutputStream();
  private final JsonGenerator json = JsonLinesWriter.createGenerator(jsonBytes);
  private final BitSet reportedUnnamedColumns = new BitSet();
  private boolean hasReportedPadding;
  private boolean hasReportedKeyName;

  CsvRowReader(InputStream input, ReadOptions options, InputListener listener) throws IOException {
    this.listener = listener;
    keysOnly = options.keysOnly();
    CsvHeader foundHeader = CsvHeader.findHeader(input, options, listener);
    header = Objects.requireNonNullElse(foundHeader, new CsvHeader(1, ',', List.of()));
    record = new CsvCells(options.trimsCells());
    hasExportLineEnding =
        new String(CsvHeader.peekSample(input), UTF_8).startsWith(CsvRowWriter.HEADER_LINE);
    Quoting quoting = options.quoting();
    isQuotingDetected = quoting == null;
    if (quoting == null) {
      quoting = QuotingDetector.detectQuoting(input, header);
      if (quoting != Quoting.DOUBLE) {
        listener.reportWarning(
            header.lineNumber(),
            "the quotes do not follow RFC 4180; reading with --quoting "
                + quoting.name().toLowerCase(Locale.ROOT));
      }
    }
    records = record.createParser(input, header.separator(), quoting, false).iterator();
    if (foundHeader != null) {
      records.next();
    }
    keyIndex = header.findColumn(options.getKeyFieldName());
    valueIndex = options.keyColumn() == null ? header.findColumn(Cells.VALUE_FIELD) : -1;
    encodingIndex = header.findColumn(Cells.ENCODING_FIELD);
    hasKeyColumn = options.keyColumn() != null;
    deletedIndex = options.checksDeletedField() ? header.findColumn(Cells.DELETED_FIELD) : -1;
    headerMatcher = new HeaderMatcher(header, options);
    hashParser =
        new UnmarkedHashParser(
            header::isExportHeader, message -> listener.reportWarning(getLineNumber(), message));
    int lastRequiredIndex = -1;
    for (int index = 0; index < header.names().size(); index++) {
      String name = header.names().get(index);
      if (name.isEmpty() || (index == encodingIndex && !hasKeyColumn)) {
        continue;
      }
      lastRequiredIndex = index;
      if (!options.keysOnly() && valueIndex >= 0 && index != keyIndex && index != valueIndex) {
        listener.reportWarning(
            header.lineNumber(),
            "the column "
                + Cells.quoteText(name)
                + " is not imported; --key-column keeps every column");
      }
    }
    requiredCellCount = lastRequiredIndex + 1;
    firstNamedIndex = (int) header.names().stream().takeWhile(String::isEmpty).count();
  }

  @Override
  public @Nullable Row readRow() {
    while (readRecord()) {
      try {
        if (!record.isBlank() && !skipRepeatedHeader()) {
          Row row = convertRecord();
          reportSuspectKey(row.key());
          return row;
        }
      } catch (BadRowException exception) {
        listener.reportBadRow(getLineNumber(), exception.getDescription());
      }
    }
    return null;
  }

  /** Spreadsheets add rows that are not data, but such a key may also be meant. */
  private void reportSuspectKey(byte[] key) {
    if (key.length == TOTAL_KEY.length() && new String(key, UTF_8).equalsIgnoreCase(TOTAL_KEY)) {
      listener.reportWarning(
          getLineNumber(),
          (keysOnly ? "deleted" : "imported")
              + ", but the key "
              + Cells.quoteBytes(key)
              + " suggests a sum");
    }
  }

  /** Returns whether the record is the header of another file that was appended to the first. */
  private boolean skipRepeatedHeader() {
    if (isHeaderWithOtherSeparator()) {
      throw createStopError(
          "this may be a header with another separator than line " + header.lineNumber(),
          "import each part separately, or remove this line");
    }
    return switch (headerMatcher.matchRecord(record)) {
      case NONE -> false;
      case KEY_NAME -> {
        if (!hasReportedKeyName) {
          hasReportedKeyName = true;
          listener.reportWarning(
              getLineNumber(),
              "a cell names the key column; such lines are read as data, here and below");
        }
        yield false;
      }
      case VALUE_NAMES -> {
        listener.reportWarning(
            getLineNumber(), "read as data, although it repeats the header but for the key");
        yield false;
      }
      case SAME_COLUMNS -> {
        listener.reportWarning(getLineNumber(), "skipped a repeated header");
        yield true;
      }
      case REORDERED_COLUMNS ->
          throw createStopError(
              "the header is repeated with its columns in another order",
              "import each part separately");
      case OTHER_COLUMNS ->
          throw createStopError(
              "this may be a header with other columns than line " + header.lineNumber(),
              "import each part separately, or remove that line if it is a title. If this line is data, use JSON Lines");
    };
  }

  /** Matches only a record with too few cells, which cannot be a valid row. */
  private boolean isHeaderWithOtherSeparator() {
    if (record.cells.size() != 1 || requiredCellCount < 2) {
      return false;
    }
    String[] names = record.getText(0).replace("\ufeff", "").replace("\"", "").split("[,;\t|]", -1);
    return names.length > 1
        && Arrays.stream(names)
            .map(Cells::stripSpaces)
            .anyMatch(header.names().get(keyIndex)::equalsIgnoreCase);
  }

  private boolean readRecord() {
    try {
      if (!records.hasNext()) {
        return false;
      }
      records.next();
    } catch (CsvParseException exception) {
      // After a misplaced quote, a line break may be inside a cell or between rows.
      throw createStopError(
          "a quote is misplaced or not closed, or the row exceeds %d bytes"
              .formatted(Cells.MAX_RECORD_BYTES),
          "pass --quoting none if quotes are text, or --quoting backslash if they are escaped as \\\"");
    }
    if (isQuotingDetected && QuotingDetector.mayMergeRows(record, header)) {
      throw createStopError(
          "a quote opens a cell that spans lines, which could also be separate rows",
          "pass --quoting none if each line is a row, else --quoting double (or backslash)");
    }
    return true;
  }

  private IllegalArgumentException createStopError(String cause, String remedy) {
    return new IllegalArgumentException(
        "line %d: %s; %s. This line and those after it were not read"
            .formatted(getLineNumber(), cause, remedy));
  }

  private long getLineNumber() {
    return header.lineNumber() - 1 + record.lineNumber;
  }

  private Row convertRecord() throws BadRowException {
    List<byte[]> cells = record.cells;
    if (Cells.hasByteOrderMark(cells.getFirst()) && !header.isExportHeader()) {
      throw new BadRowException(
          "the row starts with a byte-order mark, as where files were joined; remove it");
    }
    if (cells.size() < requiredCellCount) {
      throw new BadRowException(
          "the row has %d cells, but the header has %d".formatted(cells.size(), requiredCellCount));
    }
    if (record.hasMisplacedQuote()) {
      throw new BadRowException(
          "white space precedes a quote that does not enclose its cell; remove the white space, or pass --quoting none if quotes are text");
    }
    for (int index = 0; index < cells.size(); index++) {
      checkCell(index);
    }
    if (deletedIndex >= 0 && record.getText(deletedIndex).strip().equalsIgnoreCase("false")) {
      throw new BadRowException(Cells.NOT_DELETED_CAUSE);
    }
    String encoding =
        encodingIndex >= 0 && encodingIndex < cells.size() ? record.getText(encodingIndex) : "";
    if (record.isUnterminated()
        && header.isExportHeader()
        && (header.isExportRow(record)
            ? hasExportLineEnding
                && encoding.length() > 0
                && !encoding.strip().equalsIgnoreCase(Cells.BASE64_ENCODING)
            : Cells.BASE64_ENCODING.startsWith(encoding))) {
      throw new BadRowException(
          "the input ends before the row's encoding, as after an interrupted export; if the row is complete, add a line ending");
    }
    // Beside --key-column, a column of that name may also hold data.
    return Cells.createRow(
        cells.get(keyIndex),
        createValue(),
        hasKeyColumn
            ? Cells.formatEncoding(Cells.isBase64Encoding(encoding), KeyAttributes.NONE)
            : encoding,
        keysOnly ? null : hashParser);
  }

  private byte[] createValue() {
    if (keysOnly) {
      return Cells.EMPTY_VALUE;
    }
    return valueIndex >= 0 ? record.cells.get(valueIndex) : createJsonObject();
  }

  private void checkCell(int index) throws BadRowException {
    byte[] cell = record.cells.get(index);
    if (!Cells.isUtf8(cell)) {
      throw new BadRowException(Cells.NOT_UTF8_CAUSE);
    }
    if (!isNamedColumn(index)) {
      checkUnnamedCell(index);
    } else if (isPadded(index) && index == keyIndex) {
      throw new BadRowException(
          "the key "
              + Cells.quoteBytes(cell)
              + " starts or ends with white space; quote it to keep that, or pass --trim");
    } else if (isPadded(index) && !hasReportedPadding) {
      hasReportedPadding = true;
      listener.reportWarning(
          getLineNumber(), "white space around a cell is kept, here and below; --trim removes it");
    }
  }

  /** Text after a named column may be the rest of a value that contains the separator. */
  private void checkUnnamedCell(int index) throws BadRowException {
    if (record.getText(index).isBlank()) {
      return;
    }
    if (index > firstNamedIndex) {
      throw new BadRowException(
          "cell %d, %s, has no column in the header; quote a value that contains the separator"
              .formatted(index + 1, Cells.quoteBytes(record.cells.get(index))));
    }
    if (!reportedUnnamedColumns.get(index)) {
      reportedUnnamedColumns.set(index);
      listener.reportWarning(
          header.lineNumber(), "column " + (index + 1) + " has no name, and is skipped");
    }
  }

  /** An export quotes a cell's outer spaces and tabs, but not its no-break spaces. */
  private boolean isPadded(int index) {
    byte[] cell = record.cells.get(index);
    return record.isPadded(index)
        && (CsvCells.isSpace(cell[0])
            || CsvCells.isSpace(cell[cell.length - 1])
            || !header.isExportHeader());
  }

  private boolean isNamedColumn(int index) {
    return index < header.names().size() && !header.names().get(index).isEmpty();
  }

  private byte[] createJsonObject() {
    jsonBytes.reset();
    json.writeStartObject();
    for (int index = 0; index < requiredCellCount; index++) {
      if (index != keyIndex && isNamedColumn(index)) {
        byte[] cell = record.cells.get(index);
        json.writeName(header.names().get(index));
        json.writeUTF8String(cell, 0, cell.length);
      }
    }
    json.writeEndObject();
    json.flush();
    return jsonBytes.toByteArray();
  }
}
