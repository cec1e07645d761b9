package dev.currant.simulation.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ImportScenario;
import dev.currant.simulation.scenario.ImportScenario.InputKind;
import dev.currant.simulation.storage.JobKeyIndexes;
import dev.currant.simulation.storage.KeySpace;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.ChangeWriter;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.InputListener;
import dev.currant.transfer.format.ReadOptions;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import dev.currant.transfer.format.RowWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The input of a job: its text, and the rows that a reader must find in that. */
final class InputFile {
  private static final double IGNORED_ROW_PROBABILITY = 0.2;

  /** A row that the job must apply. {@code value} is unique, and unused by a deletion. */
  record ExpectedRow(int keyIndex, String value) {}

  /** In the order of the text. */
  final List<ExpectedRow> expectedRows = new ArrayList<>();

  private final SimulationContext context;
  private final KeySpace keySpace;
  private final FileFormat format;
  private final ReadOptions options;
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  InputFile(SimulationContext context, KeySpace keySpace, ImportScenario scenario) {
    this.context = context;
    this.keySpace = keySpace;
    InputKind kind = scenario.inputKind();
    boolean isDeletion = scenario.mode() == WriteMode.DELETE;
    format =
        kind == InputKind.CSV_EXPORT || kind == InputKind.SPREADSHEET
            ? FileFormat.CSV
            : FileFormat.JSONL;
    options =
        new ReadOptions(
            isDeletion && context.drawBoolean(0.5) ? "key" : null,
            /* trimsCells= */ false,
            /* quoting= */ null,
            isDeletion);
    List<ExpectedRow> rows = drawRows(scenario);
    try {
      switch (kind) {
        case CSV_EXPORT, JSON_LINES_EXPORT -> writeExport(rows);
        case CHANGE_EXPORT -> writeChanges(rows);
        case SPREADSHEET -> writeSpreadsheet(rows);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  int getSizeBytes() {
    return text.size();
  }

  /** Returns a size at which a killed export can end: inside a line, in the second half. */
  int drawTruncatedSize() {
    String characters = text.toString(ISO_8859_1);
    return context
        .random()
        .ints(characters.length() / 2, characters.length())
        .filter(size -> characters.substring(size - 1, size + 1).matches("[^\r\n]+"))
        .findFirst()
        .orElseThrow();
  }

  /** Parses the first {@code sizeBytes} with the real reader, and checks each row of that. */
  RowReader openReader(int sizeBytes) throws IOException {
    RowReader reader =
        format.createReader(
            new ByteArrayInputStream(text.toByteArray(), 0, sizeBytes),
            options,
            new TraceListener());
    Iterator<ExpectedRow> remainingRows = expectedRows.iterator();
    return () -> {
      Row row = reader.readRow();
      ExpectedRow expected = remainingRows.hasNext() ? remainingRows.next() : null;
      if (row == null
          ? expected != null && sizeBytes == text.size()
          : expected == null || !matchesRow(row, expected)) {
        throw new Violation(
            "IMPORT_INPUT",
            "the reader returned %s instead of %s"
                .formatted(row == null ? "no row" : "another row", expected));
      }
      return row;
    };
  }

  private boolean matchesRow(Row row, ExpectedRow expected) {
    return Arrays.equals(row.key(), keySpace.getKey(expected.keyIndex))
        && (options.keysOnly() || expected.value.equals(new String(row.value(), ISO_8859_1)));
  }

  /** Each key has one row, and the further rows repeat keys. */
  private List<ExpectedRow> drawRows(ImportScenario scenario) {
    int dataKeyCount =
        scenario.servers().replicas.keyCount
            - JobKeyIndexes.INDEX_COUNT
            - ImportScenario.OTHER_KEY_COUNT;
    List<ExpectedRow> rows = new ArrayList<>();
    for (int index = 0; index < scenario.rowCount(); index++) {
      int keyOffset = index < dataKeyCount ? index : context.random().nextInt(dataKeyCount);
      rows.add(new ExpectedRow(JobKeyIndexes.INDEX_COUNT + keyOffset, "imported value " + index));
    }
    Collections.shuffle(rows, context.random());
    return rows;
  }

  private void writeExport(List<ExpectedRow> rows) throws IOException {
    RowWriter writer = format.createWriter(text);
    for (ExpectedRow row : rows) {
      writer.writeRow(keySpace.getKey(row.keyIndex), row.value.getBytes(ISO_8859_1));
      expectedRows.add(row);
    }
    writer.finishFile();
  }

  private void writeChanges(List<ExpectedRow> rows) throws IOException {
    ChangeWriter writer = format.createChangeWriter(text);
    for (ExpectedRow row : rows) {
      writer.writeChange(
          keySpace.getKey(row.keyIndex),
          tryExpectRow(row) ? null : row.value.getBytes(ISO_8859_1),
          Versions.FIRST_LIVE_VERSION,
          KeyAttributes.NONE);
    }
    writer.finishFile();
  }

  /** A malformed row has an unquoted separator in its value, whose rest has no named column. */
  private void writeSpreadsheet(List<ExpectedRow> rows) {
    List<String> columns = new ArrayList<>(List.of("key", "value", "encoding", "note", "", ""));
    Collections.shuffle(columns, context.random());
    int restIndex = columns.indexOf("value") + 1;
    boolean revealsRest = restIndex == columns.size() || columns.get(restIndex).isEmpty();
    writeLine(columns);
    for (ExpectedRow row : rows) {
      Map<String, String> cellsByColumn =
          Map.of(
              "key", encodeCell(keySpace.getKey(row.keyIndex)),
              "value", encodeCell(row.value.getBytes(ISO_8859_1)),
              "encoding", "base64");
      List<String> cells = new ArrayList<>(columns);
      cells.replaceAll(column -> cellsByColumn.getOrDefault(column, ""));
      if (!revealsRest) {
        expectedRows.add(row);
      } else if (!tryExpectRow(row)) {
        cells.add(restIndex, "rest");
      }
      writeLine(cells);
    }
  }

  /** Returns false for some rows after the first, which the job must then ignore. */
  private boolean tryExpectRow(ExpectedRow row) {
    return (expectedRows.isEmpty() || !context.drawBoolean(IGNORED_ROW_PROBABILITY))
        && expectedRows.add(row);
  }

  private void writeLine(List<String> cells) {
    text.writeBytes((String.join(",", cells) + "\r\n").getBytes(ISO_8859_1));
  }

  private static String encodeCell(byte[] bytes) {
    return "base64:" + Base64.getEncoder().encodeToString(bytes);
  }

  private final class TraceListener implements InputListener {
    @Override
    public void reportBadRow(long lineNumber, String cause) {
      reportWarning(lineNumber, cause);
    }

    @Override
    public void reportWarning(long lineNumber, String message) {
      context.trace().logLine("input line " + lineNumber + ": " + message);
    }
  }
}
