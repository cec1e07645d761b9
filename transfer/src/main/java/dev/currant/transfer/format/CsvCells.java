package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.ByteArrayOutputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The current CSV record, as bytes. The parser sees one character per byte, which is exact for
 * UTF-8 and lets an invalid byte fail its own row instead of the file.
 */
final class CsvCells extends CsvCallbackHandler<CsvCells> {
  private static final int MAX_CELL_COUNT = 16_384;

  final List<byte[]> cells = new ArrayList<>();
  long lineNumber;

  private final boolean trimsCells;
  private final BitSet paddedIndexes = new BitSet();
  private long sizeBytes;
  private boolean blank;
  private boolean hasLineBreak;
  private boolean interpretsQuotes;
  private boolean hasMisplacedQuote;
  private boolean hasReachedEnd;

  CsvCells(boolean trimsCells) {
    this.trimsCells = trimsCells;
  }

  CsvReader<CsvCells> createParser(
      InputStream input, char separator, Quoting quoting, boolean isTruncated) {
    interpretsQuotes = quoting != Quoting.NONE;
    Reader characters =
        quoting == Quoting.BACKSLASH
            ? new BackslashReader(input, separator)
            : new InputStreamReader(input, ISO_8859_1);
    return CsvReader.builder()
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .quoteCharacter(quoting == Quoting.NONE ? Character.MAX_VALUE : '"')
        .allowUnclosedQuote(isTruncated)
        .skipEmptyLines(false)
        .maxBufferSize(Cells.MAX_RECORD_BYTES)
        .build(
            this,
            new FilterReader(characters) {
              @Override
              public int read(char[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                hasReachedEnd = count < 0;
                return count;
              }
            });
  }

  /** Returns whether the record has no line ending. The parser reads only to complete a record. */
  boolean isUnterminated() {
    return hasReachedEnd;
  }

  /** Returns whether a trimmed cell starts with a quote, and is no complete quoted cell. */
  boolean hasMisplacedQuote() {
    return hasMisplacedQuote;
  }

  /** Returns whether the record holds nothing but separators and white space. */
  boolean isBlank() {
    return blank;
  }

  boolean hasLineBreak() {
    return hasLineBreak;
  }

  /** Returns whether the cell is unquoted and starts or ends with white space. */
  boolean isPadded(int index) {
    return paddedIndexes.get(index);
  }

  String getText(int index) {
    return new String(cells.get(index), UTF_8);
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = startingLineNumber;
    cells.clear();
    paddedIndexes.clear();
    sizeBytes = 0;
    blank = true;
    hasLineBreak = false;
    hasMisplacedQuote = false;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean quoted) {
    sizeBytes += length;
    if (cells.size() == MAX_CELL_COUNT || sizeBytes > Cells.MAX_RECORD_BYTES) {
      throw new CsvParseException(
          "the row exceeds %d cells or %d bytes".formatted(MAX_CELL_COUNT, Cells.MAX_RECORD_BYTES));
    }
    int start = offset;
    int end = offset + length;
    for (int index = start; blank && index < end; index++) {
      blank = !quoted && isSpace(buffer[index]);
    }
    if (!quoted) {
      start = skipLeadingSpaces(buffer, start, end);
      end = skipTrailingSpaces(buffer, start, end);
    }
    if (!trimsCells && end - start < length) {
      paddedIndexes.set(cells.size());
      start = offset;
      end = offset + length;
    }
    if (interpretsQuotes && start > offset && start < end && buffer[start] == '"') {
      cells.add(removeQuotes(buffer, start, end));
      return;
    }
    byte[] cell = new byte[end - start];
    for (int index = 0; index < cell.length; index++) {
      cell[index] = (byte) buffer[start + index];
    }
    for (int index = 0; quoted && !hasLineBreak && index < cell.length; index++) {
      hasLineBreak = cell[index] == '\n' || cell[index] == '\r';
    }
    cells.add(cell);
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return cells.size();
  }

  @Override
  protected void setComment(char[] buffer, int offset, int length) {
    throw new IllegalStateException("the parser has no comment strategy");
  }

  @Override
  protected void setEmpty() {
    cells.clear();
  }

  @Override
  protected CsvCells buildRecord() {
    return this;
  }

  /** The parser takes a quote after white space for text. */
  private byte[] removeQuotes(char[] buffer, int start, int end) {
    ByteArrayOutputStream cell = new ByteArrayOutputStream();
    int index = start + 1;
    while (index < end - 1 && (buffer[index] != '"' || buffer[index + 1] == '"')) {
      cell.write(buffer[index]);
      index += buffer[index] == '"' ? 2 : 1;
    }
    hasMisplacedQuote |= index != end - 1 || buffer[index] != '"';
    return cell.toByteArray();
  }

  private static int skipLeadingSpaces(char[] buffer, int start, int end) {
    while (start < end
        && (isSpace(buffer[start]) || (end - start > 1 && isNoBreakSpace(buffer, start)))) {
      start += isSpace(buffer[start]) ? 1 : 2;
    }
    return start;
  }

  private static int skipTrailingSpaces(char[] buffer, int start, int end) {
    while (start < end
        && (isSpace(buffer[end - 1]) || (end - start > 1 && isNoBreakSpace(buffer, end - 2)))) {
      end -= isSpace(buffer[end - 1]) ? 1 : 2;
    }
    return end;
  }

  /** U+00A0 has two bytes in UTF-8. */
  private static boolean isNoBreakSpace(char[] buffer, int index) {
    return buffer[index] == 0xC2 && buffer[index + 1] == 0xA0;
  }

  static boolean isSpace(int character) {
    return character == ' ' || character == '\t';
  }
}
