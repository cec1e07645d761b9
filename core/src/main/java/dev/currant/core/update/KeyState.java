package dev.currant.core.update;

import org.jspecify.annotations.Nullable;

/**
 * A key's row before or after a batch of updates.
 *
 * @param value null if the key is missing; for a hash, in the form of {@code HashCodec}
 * @param deadlineMillis the Unix time at which the key expires, or {@link #NO_DEADLINE}
 * @param sequence the last {@code SEQUENCE} that was applied, or {@link #NO_SEQUENCE}
 * @param blindWriteVersion the version of the last write that {@linkplain Update#isBlindWrite did
 *     not depend} on the previous row, or an upper bound of it
 */
@SuppressWarnings("ArrayRecordComponent") // No holder modifies the array.
public record KeyState(
    byte @Nullable [] value,
    boolean isHash,
    long deadlineMillis,
    long sequence,
    long version,
    long blindWriteVersion) {
  public static final long NO_DEADLINE = 0;
  public static final long NO_SEQUENCE = -1;
}
