package dev.currant.core.wire;

/**
 * The consecutive segments that a {@link Section#WINDOW_PARITY} combines.
 *
 * @param rowIndex selects the coefficients
 */
public record ParityWindow(long firstNumber, int segmentCount, int rowIndex) {
  /** Also the number of groups in a window, and so the number of parities of each segment. */
  public static final int ROW_COUNT = 3;

  public static final int MAX_GROUP_SIZE = 16;
  public static final int MAX_SEGMENT_COUNT = ROW_COUNT * MAX_GROUP_SIZE;

  public ParityWindow {
    if (firstNumber < 0
        || segmentCount < 1
        || segmentCount > MAX_SEGMENT_COUNT
        || rowIndex < 0
        || rowIndex >= ROW_COUNT) {
      throw new IllegalArgumentException(
          "a parity has invalid firstNumber %d, segmentCount %d or rowIndex %d"
              .formatted(firstNumber, segmentCount, rowIndex));
    }
  }

  /** Returns the number of the first segment after the window. */
  public long endNumber() {
    return firstNumber + segmentCount;
  }
}
