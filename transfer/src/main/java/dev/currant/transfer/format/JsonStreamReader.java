package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;

/** Reads JSON objects that may span lines, in arrays or one after another. */
final class JsonStreamReader implements RowReader {
  private static final Pattern PREFIX =
      Pattern.compile("\\s*+(\\[\\s*+[{\\]]|\\{[ \\t]*+[\\r\\n])");

  private final JsonParser parser;
  private final JsonRowParser rowParser;
  private final InputListener listener;

  /** 1 inside an array of rows, else 0. */
  private int rowDepth;

  JsonStreamReader(InputStream input, ReadOptions options, InputListener listener) {
    this.parser =
        HashText.FACTORY.createParser(
            ObjectReadContext.empty(), new InputStreamReader(input, UTF_8.newDecoder()));
    this.rowParser = new JsonRowParser(options, listener, /* hasExportLayout= */ () -> false);
    this.listener = listener;
  }

  /** Returns whether a file that starts with {@code prefix} needs this reader. */
  static boolean matchesPrefix(String prefix) {
    return PREFIX.matcher(prefix).lookingAt();
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    try {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_ARRAY && rowDepth == 0) {
          rowDepth = 1;
        } else if (token == JsonToken.END_ARRAY) {
          rowDepth = 0;
        } else {
          Row row = parseElement();
          if (row != null) {
            return row;
          }
        }
      }
      return null;
    } catch (JacksonIOException exception) {
      if (exception.getCause() instanceof CharacterCodingException) {
        throw createStopError("here or in the next 8 KiB, " + Cells.NOT_UTF8_CAUSE, exception);
      }
      throw new IOException(exception.getOriginalMessage(), exception);
    } catch (JacksonException exception) {
      throw createStopError(
          "the JSON is invalid: " + Cells.quoteText(exception.getOriginalMessage()), exception);
    }
  }

  /** Reports and skips a bad element, and returns null for it. */
  private @Nullable Row parseElement() {
    long lineNumber = parser.currentTokenLocation().getLineNr();
    try {
      if (!parser.isExpectedStartObjectToken()) {
        throw new BadRowException("the element is not a JSON object");
      }
      return rowParser.parseObject(parser, lineNumber);
    } catch (BadRowException exception) {
      listener.reportBadRow(lineNumber, exception.getDescription());
      while (parser.streamReadContext().getNestingDepth() > rowDepth) {
        parser.nextToken();
      }
      return null;
    }
  }

  private IllegalArgumentException createStopError(String cause, JacksonException exception) {
    return new IllegalArgumentException(
        "line %d: %s. The rest of the file was not read"
            .formatted(parser.currentLocation().getLineNr(), cause),
        exception);
  }
}
