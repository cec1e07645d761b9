package dev.currant.server.resp;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parsed commands, as ranges of the buffer that they arrived in. Reused by one I/O thread. */
public final class ParsedCommands {
  /** As many keys as are worth prefetching together. */
  public static final int MAX_COMMAND_COUNT = 32;

  byte[] buffer = new byte[0];
  int[] argumentOffsets = new int[256];
  int[] argumentLengths = new int[256];
  int argumentCount;

  private final int[] argumentEnds = new int[MAX_COMMAND_COUNT];
  private final int[] byteEnds = new int[MAX_COMMAND_COUNT];
  private int commandCount;
  private @Nullable CommandException rejection;

  public int getCommandCount() {
    return commandCount;
  }

  /** Returns the buffer position after a command. */
  public int getEndPosition(int commandIndex) {
    return byteEnds[commandIndex];
  }

  /**
   * Returns why the parser rejected the batch's only command, or null. A rejected command has only
   * its leading arguments, possibly none.
   */
  public @Nullable CommandException getRejection() {
    return rejection;
  }

  /** Points {@code arguments} at a command. */
  public void selectCommand(int commandIndex, Arguments arguments) {
    int first = commandIndex == 0 ? 0 : argumentEnds[commandIndex - 1];
    arguments.selectRange(first, argumentEnds[commandIndex] - first);
  }

  /** Empties the batch, whose next commands lie in {@code nextBuffer}. */
  public void resetBatch(byte[] nextBuffer) {
    buffer = nextBuffer;
    argumentCount = 0;
    commandCount = 0;
    rejection = null;
  }

  void addArgument(int offset, int length) {
    if (argumentCount == argumentOffsets.length) {
      argumentOffsets = Arrays.copyOf(argumentOffsets, 2 * argumentCount);
      argumentLengths = Arrays.copyOf(argumentLengths, 2 * argumentCount);
    }
    argumentOffsets[argumentCount] = offset;
    argumentLengths[argumentCount++] = length;
  }

  void endCommand(int endPosition) {
    argumentEnds[commandCount] = argumentCount;
    byteEnds[commandCount++] = endPosition;
  }

  void rejectCommand(int endPosition, CommandException reason) {
    endCommand(endPosition);
    rejection = reason;
  }
}
