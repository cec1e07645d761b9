package dev.currant.server.resp;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Splits an inline command at white space. An argument may be in single quotes, or in double quotes
 * with backslash escapes; escapes are decoded in the buffer itself.
 */
final class InlineParser {
  static final int MAX_LINE_BYTES = 64 << 10;

  private final ParsedCommands batch;
  private final byte[] buffer;
  private final int end;
  private int position;

  private InlineParser(ParsedCommands batch, int start, int end) {
    this.batch = batch;
    this.buffer = batch.buffer;
    this.position = start;
    this.end = end;
  }

  /** Adds the line before the line feed at {@code lineEnd} to {@code batch}, unless it is blank. */
  static void parseLine(ParsedCommands batch, int start, int lineEnd) {
    batch.argumentCount = 0;
    if (!new InlineParser(batch, start, lineEnd).parseArguments()) {
      batch.rejectCommand(lineEnd + 1, new CommandException("unbalanced quotes in inline command"));
    } else if (batch.argumentCount > 0) {
      batch.endCommand(lineEnd + 1);
    }
  }

  /** Detects a web page's request to a loopback port, whose body would run as commands. */
  static boolean isHttpLine(byte[] buffer, int start, int lineEnd) {
    String prefix =
        new String(buffer, start, Math.min(5, lineEnd - start), StandardCharsets.US_ASCII);
    return prefix.equalsIgnoreCase("POST ") || prefix.equalsIgnoreCase("Host:");
  }

  private boolean parseArguments() {
    while (position < end) {
      if (isSpace(buffer[position])) {
        position++;
      } else if (buffer[position] != '"' && buffer[position] != '\'') {
        int start = position;
        while (position < end && !isSpace(buffer[position])) {
          position++;
        }
        batch.addArgument(start, position - start);
      } else if (!parseQuotedArgument()) {
        return false;
      }
    }
    return true;
  }

  private boolean parseQuotedArgument() {
    int start = position;
    int length = 0;
    byte quote = buffer[position++];
    while (position < end && buffer[position] != quote) {
      byte next = buffer[position++];
      if (next == '\\' && position < end && (quote == '"' || buffer[position] == quote)) {
        next = parseEscape();
      }
      buffer[start + length++] = next;
    }
    position++;
    if (position > end || (position < end && !isSpace(buffer[position]))) {
      return false;
    }
    batch.addArgument(start, length);
    return true;
  }

  private byte parseEscape() {
    byte escape = buffer[position++];
    if (escape == 'x'
        && position + 2 <= end
        && HexFormat.isHexDigit(buffer[position])
        && HexFormat.isHexDigit(buffer[position + 1])) {
      int highDigit = HexFormat.fromHexDigit(buffer[position++]);
      return (byte) ((highDigit << 4) | HexFormat.fromHexDigit(buffer[position++]));
    }
    return switch (escape) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 7;
      default -> escape;
    };
  }

  private static boolean isSpace(byte value) {
    return value == ' ' || value == '\t' || value == '\r';
  }
}
