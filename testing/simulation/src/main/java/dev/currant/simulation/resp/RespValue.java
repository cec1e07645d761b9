package dev.currant.simulation.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.simulation.check.Violation;
import dev.currant.simulation.storage.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A RESP2 reply. Its parser is independent of the product's, so that it checks the server's output.
 *
 * @param type the first byte on the wire
 * @param text one character per byte; null for nil and for an array
 */
public record RespValue(char type, @Nullable String text, List<RespValue> elements) {
  /** Stands for the reply to a command whose connection has ended. */
  static final RespValue CLOSED = new RespValue('-', "CLOSED by either side", List.of());

  /** Returns null, at any position, if {@code input} ends before the value does. */
  static @Nullable RespValue parseValue(ByteBuffer input) {
    int start = input.position();
    int lineEnd = start;
    while (lineEnd < input.limit() && input.get(lineEnd) != '\n') {
      lineEnd++;
    }
    if (lineEnd == input.limit()) {
      return null;
    }
    char type = (char) input.get(start);
    String line =
        new String(input.array(), input.arrayOffset() + start + 1, lineEnd - start - 2, ISO_8859_1);
    input.position(lineEnd + 1);
    return switch (type) {
      case '+', '-', ':' -> new RespValue(type, line, List.of());
      case '$' -> parseBulk(input, Integer.parseInt(line));
      case '*' -> parseArray(input, Integer.parseInt(line));
      default -> throw new Violation("PROTOCOL", "a reply starts with " + type + line);
    };
  }

  private static @Nullable RespValue parseBulk(ByteBuffer input, int length) {
    if (length < 0) {
      return new RespValue('$', null, List.of());
    } else if (input.remaining() < length + 2) {
      return null;
    }
    String text =
        new String(input.array(), input.arrayOffset() + input.position(), length, ISO_8859_1);
    input.position(input.position() + length + 2);
    return new RespValue('$', text, List.of());
  }

  private static @Nullable RespValue parseArray(ByteBuffer input, int length) {
    List<RespValue> elements = new ArrayList<>();
    while (elements.size() < length) {
      RespValue element = parseValue(input);
      if (element == null) {
        return null;
      }
      elements.add(element);
    }
    return new RespValue('*', null, elements);
  }

  public boolean isError() {
    return type == '-';
  }

  /** Returns the first word of an error, or an empty string for any other reply. */
  String getErrorName() {
    return isError() ? getText().substring(0, getText().indexOf(' ')) : "";
  }

  public String getText() {
    if (text == null) {
      throw new Violation("PROTOCOL", "expected a string or a number, but got " + this);
    }
    return text;
  }

  long parseNumber() {
    return Long.parseLong(getText());
  }

  public long parseVersion() {
    return HexFormat.fromHexDigitsToLong(getText());
  }

  public RespValue getElement(int index) {
    return elements.get(index);
  }

  @Override
  public String toString() {
    if (text == null) {
      return type == '*' ? elements.toString() : "nil";
    }
    return isError() ? text : formatArgument(text);
  }

  /** Shortens a value, and names a key by its index. */
  static String formatArgument(String argument) {
    return argument.startsWith("\0")
        ? "key" + KeySpace.decodeKeyIndex(argument.getBytes(ISO_8859_1))
        : argument.substring(0, Math.min(argument.length(), 20)).replace('\n', ' ').strip();
  }
}
