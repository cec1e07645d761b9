package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes RFC 4180 CSV in which no cell is a spreadsheet formula. */
final class CsvRowWriter implements RowWriter, ChangeWriter {
  static final List<String> ROW_COLUMNS =
      List.of(Cells.KEY_FIELD, Cells.VALUE_FIELD, Cells.ENCODING_FIELD);
  static final String HEADER_LINE = String.join(",", ROW_COLUMNS) + "\r\n";
  static final List<String> CHANGE_COLUMNS =
      List.of(
          Cells.KEY_FIELD,
          Cells.VALUE_FIELD,
          Cells.ENCODING_FIELD,
          Cells.VERSION_FIELD,
          Cells.DELETED_FIELD);

  private static final String FORMULA_CHARACTERS = "=+-@";
  private static final Pattern SIGNED_NUMBER = Pattern.compile("[+-][0-9]+(\\.[0-9]+)?");

  private final CsvWriter writer;

  CsvRowWriter(OutputStream output, List<String> columns) {
    QuoteStrategy quotePadding =
        new QuoteStrategy() {
          @Override
          public boolean quoteValue(int lineNumber, int fieldIndex, String text) {
            return CsvCells.isSpace(text.charAt(0))
                || CsvCells.isSpace(text.charAt(text.length() - 1));
          }
        };
    // One character per byte, as in CsvCells: the cells are already UTF-8.
    writer = CsvWriter.builder().quoteStrategy(quotePadding).build(output, ISO_8859_1);
    writer.writeRecord(columns);
  }

  @Override
  public void writeRow(Row row) {
    startRecord(row.key(), row.value(), row.attributes()).endRecord();
  }

  @Override
  public void writeChange(
      byte[] key, byte @Nullable [] value, long version, KeyAttributes attributes) {
    startRecord(key, value == null ? Cells.EMPTY_VALUE : value, attributes)
        .writeField(Versions.formatVersion(version))
        .writeField(Boolean.toString(value == null))
        .endRecord();
  }

  private CsvWriter.CsvWriterRecord startRecord(
      byte[] key, byte[] storedValue, KeyAttributes attributes) {
    byte[] value = attributes.isHash() ? HashText.formatHash(storedValue) : storedValue;
    boolean plainKey = key.length > 0 && isSafeText(key);
    boolean plainValue = isSafeText(value);
    return writer
        .writeRecord()
        .writeField(new String(plainKey ? key : Cells.encodeBase64(key), ISO_8859_1))
        .writeField(new String(plainValue ? value : Cells.encodeBase64(value), ISO_8859_1))
        .writeField(
            Cells.formatEncoding(
                !plainKey
                    || !plainValue
                    || (attributes.isHash() && HashText.usesBase64(storedValue)),
                attributes));
  }

  @Override
  public void finishFile() throws IOException {
    writer.flush();
  }

  private static boolean isSafeText(byte[] cell) {
    return Cells.isPlainText(cell)
        && (!containsFormulaStart(cell)
            || SIGNED_NUMBER.matcher(new String(cell, ISO_8859_1)).matches());
  }

  /** A spreadsheet that assumes another separator also starts cells after semicolons and tabs. */
  private static boolean containsFormulaStart(byte[] cell) {
    boolean atCellStart = true;
    for (byte character : cell) {
      if (atCellStart && FORMULA_CHARACTERS.indexOf(character) >= 0) {
        return true;
      }
      atCellStart =
          character == ';'
              || character == '\t'
              || (atCellStart && (character == ' ' || character == '\n' || character == '"'));
    }
    return cell.length > 0 && cell[0] == '\t';
  }
}
