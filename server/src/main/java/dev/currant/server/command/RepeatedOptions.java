package dev.currant.server.command;

import dev.currant.server.request.RequestSettings;
import dev.currant.server.resp.Arguments;
import java.util.Arrays;

/**
 * The parsed options of the last tagged command of a batch. A client's commands of one system call
 * mostly end in the same bytes, which are longer than the rest of a {@code CGET}. Owned by one I/O
 * thread.
 */
final class RepeatedOptions {
  private static final int NONE = -1;

  private final Arguments arguments;
  private final RequestSettings parsedSettings;
  private int firstLength = NONE;
  private int startOffset;
  private int endOffset;
  private boolean parsedForWrite;

  RepeatedOptions(Arguments arguments, RequestSettings settings) {
    this.arguments = arguments;
    this.parsedSettings = new RequestSettings(settings.token.copyToken());
  }

  /** Call this before each batch, since the offsets refer to the last one's buffer. */
  void invalidateOptions() {
    firstLength = NONE;
  }

  /** Keeps {@code settings} as the result of the arguments from {@code firstIndex} on. */
  void cacheOptions(int firstIndex, boolean write, RequestSettings settings) {
    parsedForWrite = write;
    firstLength = arguments.getLength(firstIndex);
    startOffset = arguments.getOffset(firstIndex);
    endOffset = arguments.getEndOffset();
    parsedSettings.token.clearClocks();
    parsedSettings.adoptOptions(settings);
  }

  /**
   * Applies the kept result if the arguments from {@code firstIndex} on are the same. The compared
   * bytes include the length headers of all but the first.
   */
  boolean tryRepeatOptions(int firstIndex, boolean write, RequestSettings settings) {
    byte[] buffer = arguments.getBuffer();
    boolean repeated =
        write == parsedForWrite
            && firstLength == arguments.getLength(firstIndex)
            && Arrays.equals(
                buffer,
                startOffset,
                endOffset,
                buffer,
                arguments.getOffset(firstIndex),
                arguments.getEndOffset());
    if (repeated) {
      settings.adoptOptions(parsedSettings);
    }
    return repeated;
  }
}
