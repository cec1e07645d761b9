package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

/** Reads one JSON object per line. Each line has its own parser, so an error ends only that row. */
final class JsonLinesReader implements RowReader {
  private static final Pattern EXPORTED_HASH_LINE =
      Pattern.compile(
          "\ufeff?\\{\"key\":\".*?\",\"value\":\\{\".*\"},\"encoding\":\"hash[^\"]*\""
              + "(,\"version\":\"\\w{16}\",\"deleted\":false)?}\\s*",
          Pattern.DOTALL);

  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final LineReader lines;
  private final JsonRowParser rowParser;
  private final InputListener listener;
  private char[] characters = new char[0];

  /** The indentation of the previous line if it was bad and ended inside a value, else -1. */
  private int openLineIndentation = -1;

  JsonLinesReader(InputStream input, ReadOptions options, InputListener listener) {
    this.lines = new LineReader(input);
    this.rowParser = new JsonRowParser(options, listener, this::hasExportLayout);
    this.listener = listener;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (lines.readLine()) {
      refuseContinuationLine();
      try {
        Row row = parseLine();
        if (row != null) {
          return row;
        }
      } catch (BadRowException exception) {
        listener.reportBadRow(lines.lineNumber, exception.getDescription());
        recordOpenLine();
      } catch (JacksonException exception) {
        listener.reportBadRow(
            lines.lineNumber,
            "the line is not one valid JSON object: "
                + Cells.quoteText(exception.getOriginalMessage()));
        recordOpenLine();
      }
    }
    return null;
  }

  private void recordOpenLine() {
    String line = decodeLine();
    String text = line.strip();
    if (!text.isEmpty() && "{[,:".indexOf(text.charAt(text.length() - 1)) >= 0) {
      openLineIndentation = measureIndentation(line);
    }
  }

  /** A later line of an indented object may hold a nested one, which looks like a row. */
  private void refuseContinuationLine() {
    if (openLineIndentation < 0 || decodeLine().isBlank()) {
      return;
    }
    if (measureIndentation(decodeLine()) > openLineIndentation) {
      throw new IllegalArgumentException(
          "line %d: an object continues here, but the file started with one object per line. The rest of the file was not read"
              .formatted(lines.lineNumber));
    }
    openLineIndentation = -1;
  }

  private static int measureIndentation(String line) {
    return line.length() - line.stripLeading().length();
  }

  private String decodeLine() {
    return new String(lines.buffer, lines.lineStart, lines.lineEnd - lines.lineStart, UTF_8);
  }

  private boolean hasExportLayout() {
    return EXPORTED_HASH_LINE.matcher(decodeLine()).matches();
  }

  /** Returns null for a blank line. */
  private @Nullable Row parseLine() throws BadRowException {
    int length = lines.lineEnd - lines.lineStart;
    if (lines.oversized) {
      throw new BadRowException("the line exceeds " + Cells.MAX_RECORD_BYTES + " bytes");
    }
    if (characters.length < length) {
      characters = new char[lines.buffer.length];
    }
    CharBuffer line = CharBuffer.wrap(characters);
    if (decoder
        .reset()
        .decode(ByteBuffer.wrap(lines.buffer, lines.lineStart, length), line, true)
        .isError()) {
      throw new BadRowException(Cells.NOT_UTF8_CAUSE);
    }
    // Each of several joined files may start with a byte-order mark.
    int start = line.position() > 0 && characters[0] == '\ufeff' ? 1 : 0;
    try (JsonParser parser =
        HashText.FACTORY.createParser(
            ObjectReadContext.empty(), characters, start, line.position() - start)) {
      if (parser.nextToken() == null) {
        return null;
      }
      if (!parser.isExpectedStartObjectToken()) {
        throw new BadRowException(
            "the line is not a JSON object; JSON Lines has one object per line");
      }
      Row row = rowParser.parseObject(parser, lines.lineNumber);
      if (parser.nextToken() != null) {
        throw new BadRowException("the line has more than one JSON value");
      }
      return row;
    }
  }
}
