package dev.currant.server.resp;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A view of one command of a {@link ParsedCommands}; index 0 is the command's name. The bytes are
 * valid only until the batch is reset.
 */
public final class Arguments {
  private static final int MAX_QUOTED_BYTES = 64;
  private static final int MAX_INTEGER_DIGITS = 19;

  private final ParsedCommands batch;
  private int first;
  private int count;

  public Arguments(ParsedCommands batch) {
    this.batch = batch;
  }

  public int getCount() {
    return count;
  }

  public byte[] getBuffer() {
    return batch.buffer;
  }

  public int getOffset(int index) {
    return batch.argumentOffsets[first + index];
  }

  public int getLength(int index) {
    return batch.argumentLengths[first + index];
  }

  /** Removes the leading {@code droppedCount} arguments from the view. */
  public void dropArguments(int droppedCount) {
    selectRange(first + droppedCount, count - droppedCount);
  }

  /** Returns the buffer position after the last argument. */
  public int getEndOffset() {
    return getOffset(count - 1) + getLength(count - 1);
  }

  public byte[] copyBytes(int index) {
    return Arrays.copyOfRange(getBuffer(), getOffset(index), getOffset(index) + getLength(index));
  }

  public List<byte[]> copyRange(int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex).mapToObj(this::copyBytes).toList();
  }

  public String getText(int index) {
    return new String(getBuffer(), getOffset(index), getLength(index), StandardCharsets.UTF_8);
  }

  /**
   * Returns whether the argument at {@code index} exists and is {@code name} in any letter case.
   */
  public boolean matchesName(int index, String name) {
    return index < count
        && getLength(index) == name.length()
        && getText(index).equalsIgnoreCase(name);
  }

  /** Returns the beginning of an argument in quotes, for an error message. */
  public String quoteText(int index) {
    return "'" + abbreviateText(index) + "'";
  }

  /** As {@link #quoteText}, without the quotes. */
  public String abbreviateText(int index) {
    int length = Math.min(getLength(index), MAX_QUOTED_BYTES);
    String text = new String(getBuffer(), getOffset(index), length, StandardCharsets.UTF_8);
    return length < getLength(index) ? text + "..." : text;
  }

  /** Parses a decimal integer within non-negative bounds, or throws an error that has its name. */
  public long parseInteger(int index, String name, long minimum, long maximum) {
    byte[] buffer = getBuffer();
    int offset = getOffset(index);
    int length = getLength(index);
    boolean valid = length > 0 && length <= MAX_INTEGER_DIGITS;
    long value = 0;
    for (int position = offset; valid && position < offset + length; position++) {
      int digit = buffer[position] - '0';
      valid = digit >= 0 && digit <= 9;
      // 19 digits stay below 2^64, so an overflow yields a negative value.
      value = 10 * value + digit;
    }
    if (!valid || value < minimum || value > maximum) {
      throw new CommandException(
          "%s is %s; it must be an integer from %d to %d"
              .formatted(name, quoteText(index), minimum, maximum));
    }
    return value;
  }

  void selectRange(int firstIndex, int argumentCount) {
    first = firstIndex;
    count = argumentCount;
  }
}
