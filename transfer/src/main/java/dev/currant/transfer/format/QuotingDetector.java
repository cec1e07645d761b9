package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Predicate;

/** Decides how to read a file whose {@link Quoting} the user did not give. */
final class QuotingDetector {
  private QuotingDetector() {}

  /** Returns {@code DOUBLE}, unless the start of {@code input} is valid only in another quoting. */
  static Quoting detectQuoting(InputStream input, CsvHeader header) throws IOException {
    byte[] sample = CsvHeader.peekSample(input);
    if (header.isExportHeader() || matchesSample(sample, header, Quoting.DOUBLE, _ -> true)) {
      return Quoting.DOUBLE;
    }
    if (matchesSample(sample, header, Quoting.BACKSLASH, _ -> true)) {
      return Quoting.BACKSLASH;
    }
    boolean isUnquoted =
        header.separator() == '\t'
            && matchesSample(
                sample,
                header,
                Quoting.NONE,
                record -> record.cells.stream().noneMatch(QuotingDetector::isEnclosedInQuotes));
    return isUnquoted && hasRowOnEachLine(sample, header) ? Quoting.NONE : Quoting.DOUBLE;
  }

  /**
   * Returns whether {@code record} may also be several rows, of which the first and the last have a
   * quote as text.
   */
  static boolean mayMergeRows(CsvCells record, CsvHeader header) {
    if (!record.hasLineBreak() || header.isExportHeader()) {
      return false;
    }
    String separator = String.valueOf(header.separator());
    List<String> cells = record.cells.stream().map(cell -> new String(cell, ISO_8859_1)).toList();
    List<String> suspectCells =
        cells.stream()
            .filter(
                cell -> (cell.contains("\n") || cell.contains("\r")) && !hasEscapedJsonName(cell))
            .toList();
    // Commas are common in text, and tabs are not.
    if (header.separator() == '\t' && suspectCells.stream().anyMatch(cell -> cell.contains("\t"))) {
      return true;
    }
    return !suspectCells.isEmpty()
        && String.join(separator, cells).lines().filter(header::matchesCellCount).count() > 1;
  }

  /** Only a program that quotes cells writes the end of a JSON name with a doubled quote. */
  private static boolean hasEscapedJsonName(String cell) {
    String text = cell.strip();
    return text.contains("\":")
        && ((text.startsWith("{") && text.endsWith("}"))
            || (text.startsWith("[") && text.endsWith("]")));
  }

  private static boolean hasRowOnEachLine(byte[] sample, CsvHeader header) {
    String text = new String(sample, ISO_8859_1);
    int end = Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r')) + 1;
    return text.substring(0, end)
        .lines()
        .allMatch(line -> line.isBlank() || header.matchesCellCount(line));
  }

  private static boolean isEnclosedInQuotes(byte[] cell) {
    return cell.length > 1 && cell[0] == '"' && cell[cell.length - 1] == '"';
  }

  private static boolean matchesSample(
      byte[] sample, CsvHeader header, Quoting quoting, Predicate<CsvCells> condition)
      throws IOException {
    boolean isTruncated = sample.length == CsvHeader.SAMPLE_BYTES;
    try (CsvReader<CsvCells> parser =
        new CsvCells(false)
            .createParser(
                new ByteArrayInputStream(sample), header.separator(), quoting, isTruncated)) {
      return parser.stream().allMatch(condition);
    } catch (CsvParseException exception) {
      return false;
    }
  }
}
