package dev.currant.transfer.format;

import dev.currant.protocol.KeyAttributes;
import java.util.concurrent.TimeUnit;

/** A key, its stored value and its attributes. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record Row(byte[] key, byte[] value, KeyAttributes attributes) {
  public Row(byte[] key, byte[] value) {
    this(key, value, KeyAttributes.NONE);
  }

  /** Returns the row that an expiry leaves. */
  public Row toExpired() {
    return new Row(key, Cells.EMPTY_VALUE, attributes.toExpired());
  }

  /** {@code clock} is in Unix nanoseconds. */
  public boolean isExpiredAt(long clock) {
    return attributes.hasDeadline()
        && attributes.deadlineMillis() <= TimeUnit.NANOSECONDS.toMillis(clock);
  }

  public int getSizeBytes() {
    return key.length + value.length;
  }
}
