package dev.currant.server.command;

import dev.currant.protocol.Limits;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;

/** Enforces the limits on keys. The parser enforces the limit on values. */
final class KeyLimits {
  private KeyLimits() {}

  /** Returns the length of the key at {@code index}, or throws if it is too long. */
  static int getKeyLength(Arguments arguments, int index) {
    int length = arguments.getLength(index);
    if (length > Limits.MAX_KEY_BYTES) {
      throw new CommandException(
          "key %s has %d bytes; the limit is %d"
              .formatted(arguments.quoteText(index), length, Limits.MAX_KEY_BYTES));
    }
    return length;
  }

  /** Parses the count in argument 1 that precedes a command's keys. */
  static int parseKeyCount(Arguments arguments, int argumentsPerKey) {
    int keyCount = (int) arguments.parseInteger(1, "count", 1, Limits.MAX_KEYS_PER_COMMAND);
    if (keyCount * argumentsPerKey > arguments.getCount() - 2) {
      throw new CommandException(
          "count is %d, but only %d arguments follow"
              .formatted(keyCount, arguments.getCount() - 2));
    }
    return keyCount;
  }

  static void checkKeyCount(int keyCount) {
    if (keyCount > Limits.MAX_KEYS_PER_COMMAND) {
      throw new CommandException(
          "command has %d keys; the limit is %d".formatted(keyCount, Limits.MAX_KEYS_PER_COMMAND));
    }
  }
}
