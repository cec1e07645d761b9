package dev.currant.server.command;

import dev.currant.storage.cache.KeyPrefetcher;

/**
 * Finds the key of a {@code GET} or {@code CGET}, tagged or not, at the start of unparsed input. It
 * validates nothing, since a wrong guess only prefetches another row.
 */
final class KeyAnnouncer {
  private static final int MAX_LENGTH_DIGITS = 3;
  private static final int LINE_END_BYTES = 2;
  private static final int CASE_BIT = 0x20;

  private int argumentStart;
  private int argumentEnd;

  void announceKey(byte[] buffer, int start, int end, KeyPrefetcher prefetcher) {
    // The array's header has one or two digits.
    argumentEnd = end - start > 2 && buffer[start + 2] == '\r' ? start + 2 : start + 3;
    boolean hasName = selectNextArgument(buffer, end);
    if (hasName && hasSuffix(buffer, "TAG")) {
      hasName = selectNextArgument(buffer, end);
      hasName = hasName && selectNextArgument(buffer, end);
    }
    if (hasName && hasSuffix(buffer, "GET") && selectNextArgument(buffer, end)) {
      prefetcher.addKey(buffer, argumentStart, argumentEnd - argumentStart);
    }
  }

  /** Returns false unless a whole bulk string follows the current argument. */
  private boolean selectNextArgument(byte[] buffer, int end) {
    int position = argumentEnd + LINE_END_BYTES + 1;
    int digitsEnd = Math.min(end, position + MAX_LENGTH_DIGITS);
    int length = 0;
    for (; position < digitsEnd && buffer[position] >= '0'; position++) {
      length = 10 * length + buffer[position] - '0';
    }
    argumentStart = position + LINE_END_BYTES;
    argumentEnd = argumentStart + length;
    return argumentEnd <= end;
  }

  private boolean hasSuffix(byte[] buffer, String suffix) {
    boolean matches = argumentEnd - argumentStart >= suffix.length();
    for (int index = 0; matches && index < suffix.length(); index++) {
      matches = (buffer[argumentEnd - suffix.length() + index] & ~CASE_BIT) == suffix.charAt(index);
    }
    return matches;
  }
}
