package dev.currant.core.update;

import dev.currant.protocol.KeyAttributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One atomic read-modify-write of a key. Immutable: no holder modifies the arrays. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Update {
  /** Exceeds the encoded size of any update's fixed fields. */
  int OVERHEAD_BYTES = 64;

  /** Returns an upper bound of the encoded size, which also approximates the size in memory. */
  int getSizeBytes();

  /** Returns whether the reply has the key's value, and so may be much larger than the update. */
  default boolean returnsValue() {
    return false;
  }

  /**
   * Returns whether an applied update replaces the whole key with a state that its sender did not
   * derive from the previous row. It then supersedes an earlier write that it has not seen.
   */
  default boolean isBlindWrite() {
    return false;
  }

  /** Returns whether the update can change the deadline of a key that exists. */
  default boolean renewsKey() {
    return false;
  }

  /** What {@link Replace} requires of the current value. The ordinals are in the peer protocol. */
  enum Condition {
    ALWAYS,
    ABSENT,
    PRESENT,
    EQUAL
  }

  /**
   * Replaces the row with a string, or deletes it if {@code value} is null.
   *
   * @param expectedValue the operand of {@link Condition#EQUAL}
   * @param returnsValue whether the reply has the previous value
   * @param expectedVersion the operand of {@code IFVERSION}, or {@link #ANY_VERSION}
   * @param sequence the operand of {@code SEQUENCE}, or {@link KeyState#NO_SEQUENCE}
   */
  record Replace(
      byte @Nullable [] value,
      Condition condition,
      byte @Nullable [] expectedValue,
      boolean returnsValue,
      Expiry expiry,
      long expectedVersion,
      long sequence)
      implements Update {
    public static final long ANY_VERSION = -1;

    /** Creates an update without {@code IFVERSION} and {@code SEQUENCE}. */
    public Replace(
        byte @Nullable [] value,
        Condition condition,
        byte @Nullable [] expectedValue,
        boolean returnsValue,
        Expiry expiry) {
      this(
          value, condition, expectedValue, returnsValue, expiry, ANY_VERSION, KeyState.NO_SEQUENCE);
    }

    @Override
    public boolean isBlindWrite() {
      return condition == Condition.ALWAYS
          && !returnsValue
          && expiry.kind() != Expiry.Kind.KEEP
          && expectedVersion == ANY_VERSION;
    }

    @Override
    public boolean renewsKey() {
      return value != null && condition != Condition.ABSENT && expiry.kind() != Expiry.Kind.KEEP;
    }

    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + measureArray(value) + measureArray(expectedValue);
    }
  }

  /**
   * Replaces the key with an imported row, unless it has had a blind write above {@code
   * maxBlindWriteVersion}. Needs feature level 3.
   *
   * @param value in the stored form, and empty for a delete
   */
  record Store(byte[] value, KeyAttributes attributes, long maxBlindWriteVersion)
      implements Update {
    public Store {
      attributes.checkValue(value);
    }

    @Override
    public boolean isBlindWrite() {
      return true;
    }

    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + measureArray(value);
    }
  }

  /**
   * Adds {@code delta} to the string, or to a hash's {@code field}, if the sum is from {@code
   * minimum} to {@code maximum}. The reply's number is the sum.
   */
  record Increment(byte @Nullable [] field, long delta, long minimum, long maximum)
      implements Update {
    public Increment(byte @Nullable [] field, long delta) {
      this(field, delta, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + measureArray(field);
    }
  }

  /**
   * Changes the deadline of an existing key.
   *
   * @param conditionMask the {@code IF_} bits that must all hold
   * @param returnsValue whether the key must be a string, which the reply then has
   */
  record Expire(Expiry expiry, int conditionMask, boolean returnsValue) implements Update {
    public static final int IF_NO_DEADLINE = 1;
    public static final int IF_DEADLINE = 2;
    public static final int IF_LATER = 4;
    public static final int IF_EARLIER = 8;

    @Override
    public boolean renewsKey() {
      return expiry.kind() != Expiry.Kind.KEEP && (conditionMask & IF_NO_DEADLINE) == 0;
    }

    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES;
    }
  }

  /**
   * Sets fields of a hash. The reply's number counts the new fields.
   *
   * @param keepsExisting whether a field that exists keeps its value
   */
  record SetFields(List<byte[]> namesAndValues, boolean keepsExisting) implements Update {
    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + namesAndValues.stream().mapToInt(Update::measureArray).sum();
    }
  }

  /** Deletes fields of a hash, and the key with the last one. The reply's number counts them. */
  record DeleteFields(List<byte[]> names) implements Update {
    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + names.stream().mapToInt(Update::measureArray).sum();
    }
  }

  /**
   * Returns the row as the group's earlier updates have left it. The reply's number is the time to
   * live in milliseconds, or 0 without a deadline. It is never the first of a group. The sequencer
   * may end the group before it, and then sends fewer replies. Needs feature level 3.
   *
   * @param fieldNames unless empty, the value has only these fields of a hash, and none of a string
   */
  record Read(List<byte[]> fieldNames) implements Update {
    @Override
    public int getSizeBytes() {
      return OVERHEAD_BYTES + fieldNames.stream().mapToInt(Update::measureArray).sum();
    }
  }

  private static int measureArray(byte @Nullable [] bytes) {
    return Integer.BYTES + (bytes == null ? 0 : bytes.length);
  }
}
