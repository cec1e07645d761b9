package dev.currant.core.spi;

import java.util.Arrays;

/** A key and the deadline that its row had, in Unix milliseconds. Ordered by deadline. */
@SuppressWarnings("ArrayRecordComponent") // Compared only by compareTo, and never modified.
public record KeyDeadline(long deadlineMillis, byte[] key) implements Comparable<KeyDeadline> {
  public long getDeadlineUnixNanos() {
    return RowAttributes.convertToClock(deadlineMillis, /* leadMillis= */ 0);
  }

  @Override
  public int compareTo(KeyDeadline other) {
    int order = Long.compare(deadlineMillis, other.deadlineMillis);
    return order != 0 ? order : Arrays.compare(key, other.key);
  }
}
