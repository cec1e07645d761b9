package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Splits one connection's bytes into commands without copying them. The caller passes the bytes
 * that a call did not consume to the next call again, followed by new ones.
 *
 * <p>A command past a size limit is rejected as soon as its header shows it, and the remainder is
 * discarded as it arrives. After a framing error the parser consumes everything and yields nothing,
 * because value bytes could be mistaken for commands.
 *
 * <p>An inline or rejected command is alone in its batch and must be executed. Of any other batch
 * the caller may execute a prefix and pass the rest again.
 */
public final class RequestParser {
  public static final int MAX_COMMAND_BYTES = 16 << 20;

  /** Enough for a tagged MSET of the maximum key count. */
  public static final int MAX_ARGUMENT_COUNT = 2 * Limits.MAX_KEYS_PER_COMMAND + 64;

  private static final byte[] NO_BYTES = {};
  private static final int MAX_HEADER_DIGITS = 10;
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final short LINE_END = ('\n' << 8) | '\r';

  /** A command with too many arguments is rejected after {@code TAG id}. */
  private static final int RETAINED_ARGUMENT_COUNT = 2;

  private static final int INCOMPLETE = -1;
  private static final int MALFORMED = -2;

  private byte[] buffer = NO_BYTES;
  private int position;
  private int end;

  private long discardByteCount;
  private long discardArgumentCount;

  /** The progress through an incomplete command, which keeps the total work linear. */
  private int checkedByteCount;

  private long uncheckedArgumentCount;
  private boolean memoryExhausted;
  private boolean failed;

  /** Returns true after a framing error. The connection must close after its pending replies. */
  public boolean hasFailed() {
    return failed;
  }

  /** Makes the next call reject an incomplete command with {@code BUSY} and discard it. */
  public void rejectIncompleteCommand() {
    memoryExhausted = true;
    checkedByteCount = 0;
  }

  /** Fills {@code batch} from {@code input} and returns the position after the consumed bytes. */
  public int parseCommands(byte[] input, int start, int limit, ParsedCommands batch) {
    batch.resetBatch(input);
    buffer = input;
    position = start;
    end = limit;
    if (!failed && discardInput(batch) && mayBeComplete()) {
      while (position < end
          && batch.getCommandCount() < ParsedCommands.MAX_COMMAND_COUNT
          && (buffer[position] == '*' ? parseArray(batch) : parseInline(batch))) {
        checkedByteCount = 0;
      }
    }
    memoryExhausted = false;
    buffer = NO_BYTES;
    return failed ? limit : position;
  }

  /** Returns true if another command may follow in the same batch. */
  private boolean parseArray(ParsedCommands batch) {
    int start = position;
    long argumentCount = parseHeader('*');
    if (argumentCount > MAX_COMMAND_BYTES) {
      // No command is that long, so its arguments are not awaited.
      position = start;
      return stopCommand(batch, start, MALFORMED, 0);
    }
    for (long index = 0; index < argumentCount; index++) {
      int headerStart = position;
      long length = parseHeader('$');
      if (length < 0) {
        position = headerStart;
        return stopCommand(batch, start, length, argumentCount - index);
      }
      if (length > Limits.MAX_VALUE_BYTES
          || (argumentCount > MAX_ARGUMENT_COUNT && index == RETAINED_ARGUMENT_COUNT)
          || position - start + length > MAX_COMMAND_BYTES) {
        position = headerStart;
        return rejectCommand(
            batch, start, argumentCount - index, describeLimit(argumentCount, index, length));
      }
      int valueEnd = position + (int) length;
      if (valueEnd + 2 > end || buffer[valueEnd] != '\r' || buffer[valueEnd + 1] != '\n') {
        position = headerStart;
        return stopCommand(
            batch, start, valueEnd + 2 > end ? INCOMPLETE : MALFORMED, argumentCount - index);
      }
      batch.addArgument(position, (int) length);
      position = valueEnd + 2;
    }
    if (argumentCount < 0) {
      return stopCommand(batch, start, argumentCount, 0);
    }
    if (argumentCount > 0) {
      batch.endCommand(position);
    }
    return true;
  }

  private boolean parseInline(ParsedCommands batch) {
    if (batch.getCommandCount() > 0) {
      return false;
    }
    int lineEnd = position + checkedByteCount;
    int searchEnd = Math.min(end, position + InlineParser.MAX_LINE_BYTES);
    while (lineEnd < searchEnd && buffer[lineEnd] != '\n') {
      lineEnd++;
    }
    checkedByteCount = 0;
    if (lineEnd - position == InlineParser.MAX_LINE_BYTES) {
      failFraming(batch, "inline command exceeds " + InlineParser.MAX_LINE_BYTES + " bytes");
    } else if (lineEnd == end) {
      checkedByteCount = lineEnd - position;
      uncheckedArgumentCount = 0;
    } else if (InlineParser.isHttpLine(buffer, position, lineEnd)) {
      failFraming(batch, "this port does not serve HTTP");
    } else {
      InlineParser.parseLine(batch, position, lineEnd);
      position = lineEnd + 1;
    }
    return false;
  }

  /** Handles a command that is incomplete or malformed at {@link #position}. */
  private boolean stopCommand(ParsedCommands batch, int start, long reason, long remainingCount) {
    if (batch.getCommandCount() == 0) {
      if (reason == MALFORMED) {
        failFraming(batch, "invalid header or length at command byte " + (position - start));
        return false;
      }
      if (memoryExhausted && remainingCount > 0) {
        CommandException busy =
            new CommandException(ErrorCode.BUSY, "client_memory_mb has no room for this command");
        return rejectCommand(batch, start, remainingCount, busy);
      }
      checkedByteCount = position - start;
      uncheckedArgumentCount = remainingCount;
    }
    position = start;
    return false;
  }

  private boolean rejectCommand(
      ParsedCommands batch, int start, long remainingCount, CommandException reason) {
    if (batch.getCommandCount() > 0) {
      position = start;
    } else {
      batch.rejectCommand(position, reason);
      discardArgumentCount = remainingCount;
    }
    return false;
  }

  private void failFraming(ParsedCommands batch, String reason) {
    failed = true;
    batch.argumentCount = 0;
    batch.rejectCommand(end, new CommandException("Protocol error: " + reason));
  }

  private static CommandException describeLimit(long argumentCount, long index, long length) {
    if (length > Limits.MAX_VALUE_BYTES) {
      return new CommandException(
          "argument %d has %d bytes; the limit is %d for a value and %d for a key"
              .formatted(index, length, Limits.MAX_VALUE_BYTES, Limits.MAX_KEY_BYTES));
    }
    return new CommandException(
        argumentCount > MAX_ARGUMENT_COUNT
            ? "too many arguments; the limit is %d keys".formatted(Limits.MAX_KEYS_PER_COMMAND)
            : "command exceeds the limit of %d bytes".formatted(MAX_COMMAND_BYTES));
  }

  /** Continues through an incomplete command; returns false if it is certainly still incomplete. */
  private boolean mayBeComplete() {
    if (checkedByteCount == 0 || uncheckedArgumentCount == 0) {
      return true;
    }
    int start = position;
    long length = 0;
    // Past this count the command must be parsed again, so that it is rejected.
    boolean withinLimits = uncheckedArgumentCount <= MAX_ARGUMENT_COUNT;
    while (withinLimits && uncheckedArgumentCount > 0 && length >= 0) {
      position = start + checkedByteCount;
      length = parseHeader('$');
      withinLimits =
          length <= Limits.MAX_VALUE_BYTES && position - start + length <= MAX_COMMAND_BYTES;
      if (withinLimits && length >= 0) {
        if (position + length + 2 > end) {
          length = INCOMPLETE;
        } else {
          checkedByteCount = position + (int) length + 2 - start;
          uncheckedArgumentCount--;
        }
      }
    }
    position = start;
    if (withinLimits && length == INCOMPLETE) {
      return false;
    }
    checkedByteCount = 0;
    return true;
  }

  /** Consumes the remainder of a rejected command; returns true once it has ended. */
  private boolean discardInput(ParsedCommands batch) {
    while (discardByteCount > 0 || discardArgumentCount > 0) {
      int discardedCount = (int) Math.min(discardByteCount, end - position);
      position += discardedCount;
      discardByteCount -= discardedCount;
      if (discardByteCount > 0) {
        return false;
      }
      if (discardArgumentCount > 0) {
        long length = parseHeader('$');
        if (length == MALFORMED) {
          failFraming(batch, "invalid header in a rejected command");
        }
        if (length < 0) {
          return false;
        }
        discardByteCount = length + 2;
        discardArgumentCount--;
      }
    }
    return true;
  }

  /** Consumes a header line and returns its number, or consumes nothing and returns a status. */
  private long parseHeader(char type) {
    if (end - position >= Long.BYTES) {
      // Nearly every header has one or two digits, and is decoded from one word.
      long word = (long) LITTLE_ENDIAN_LONG.get(buffer, position);
      int firstDigit = (((int) word >>> 8) & 0xff) - '0';
      int secondDigit = (((int) word >>> 16) & 0xff) - '0';
      if ((byte) word == type && firstDigit >= 0 && firstDigit <= 9) {
        if ((short) (word >>> 16) == LINE_END) {
          position += 4;
          return firstDigit;
        }
        if ((short) (word >>> 24) == LINE_END && secondDigit >= 0 && secondDigit <= 9) {
          position += 5;
          return 10L * firstDigit + secondDigit;
        }
      }
    }
    return parseGeneralHeader(type);
  }

  private long parseGeneralHeader(char type) {
    if (position >= end) {
      return INCOMPLETE;
    }
    if (buffer[position] != type) {
      return MALFORMED;
    }
    long value = 0;
    int firstDigit = position + 1;
    for (int index = firstDigit; index < end; index++) {
      int digit = buffer[index] - '0';
      if (digit >= 0 && digit <= 9 && index - firstDigit < MAX_HEADER_DIGITS) {
        value = 10 * value + digit;
      } else if (buffer[index] != '\r' || index == firstDigit) {
        return MALFORMED;
      } else if (index + 1 < end) {
        if (buffer[index + 1] != '\n') {
          return MALFORMED;
        }
        position = index + 2;
        return value;
      }
    }
    return INCOMPLETE;
  }
}
