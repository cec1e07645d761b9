package dev.currant.core.spi;

import java.nio.ByteBuffer;

/**
 * The encoding of {@link RowAttributes}: a byte of flags, and then one big-endian field for each
 * flag that has one, in the order of the flags. A plain row has no header.
 *
 * <p>All eight flags were taken before feature level 3. So a result with a {@linkplain
 * RowAttributes#blindWriteVersion blind write version} has a combination that was unused: {@link
 * #REWRITE} without {@link #RESULT}. That version follows the other fields, and the original
 * version is stored even if it is {@link RowAttributes#NO_ORIGINAL_VERSION}.
 */
public final class RowHeader {
  public static final int TOMBSTONE = 1;
  public static final int RESULT = 2;
  public static final int HASH = 4;
  public static final int FINAL_DEADLINE = 8;

  /** The field is the deadline: 8 bytes. */
  public static final int HAS_DEADLINE = 16;

  /** The field is the sequence number: 8 bytes. */
  public static final int HAS_SEQUENCE = 32;

  /** The field is the original version: 8 bytes. */
  public static final int REWRITE = 64;

  /** The field is {@link RowAttributes#finalLeadMillis}, which is not 0: 8 bytes. */
  public static final int HAS_FINAL_LEAD = 128;

  public static final int DEADLINE_OFFSET = 1;

  private static final int ALL_FLAGS = 2 * HAS_FINAL_LEAD - 1;

  public static final int MAX_BYTES = computeSize(ALL_FLAGS & ~RESULT);

  private RowHeader() {}

  /** Returns 0 for a plain row. The result does not include {@link #TOMBSTONE}. */
  public static int computeFlags(RowAttributes attributes) {
    return (attributes.isResult() && !attributes.hasBlindWriteVersion() ? RESULT : 0)
        | (attributes.isHash() ? HASH : 0)
        | (attributes.isDeadlineFinal() ? FINAL_DEADLINE : 0)
        | (attributes.hasDeadline() ? HAS_DEADLINE : 0)
        | (attributes.hasSequence() ? HAS_SEQUENCE : 0)
        | (attributes.isRewrite() || attributes.hasBlindWriteVersion() ? REWRITE : 0)
        | (attributes.isDeadlineFinal() && attributes.finalLeadMillis() != 0 ? HAS_FINAL_LEAD : 0);
  }

  static boolean isResult(int flags) {
    return (flags & (RESULT | REWRITE)) != 0;
  }

  static boolean hasBlindWriteVersion(int flags) {
    return (flags & (RESULT | REWRITE)) == REWRITE;
  }

  public static int computeSequenceOffset(int flags) {
    return DEADLINE_OFFSET + ((flags & HAS_DEADLINE) == 0 ? 0 : Long.BYTES);
  }

  public static int computeSize(int flags) {
    return computeBlindWriteVersionOffset(flags) + (hasBlindWriteVersion(flags) ? Long.BYTES : 0);
  }

  public static int computeBlindWriteVersionOffset(int flags) {
    return computeFinalLeadOffset(flags) + ((flags & HAS_FINAL_LEAD) == 0 ? 0 : Long.BYTES);
  }

  public static int computeFinalLeadOffset(int flags) {
    return computeOriginalVersionOffset(flags) + ((flags & REWRITE) == 0 ? 0 : Long.BYTES);
  }

  public static int computeOriginalVersionOffset(int flags) {
    return computeSequenceOffset(flags) + ((flags & HAS_SEQUENCE) == 0 ? 0 : Long.BYTES);
  }

  /** See {@link Entry#isPurgeable}. */
  public static boolean isPurgeable(int flags) {
    return (flags & (TOMBSTONE | HAS_SEQUENCE)) == TOMBSTONE;
  }

  public static void writeHeader(RowAttributes attributes, boolean isTombstone, ByteBuffer target) {
    int flags = computeFlags(attributes);
    target.put((byte) (flags | (isTombstone ? TOMBSTONE : 0)));
    if (attributes.hasDeadline()) {
      target.putLong(attributes.deadlineMillis());
    }
    if (attributes.hasSequence()) {
      target.putLong(attributes.sequence());
    }
    if ((flags & REWRITE) != 0) {
      target.putLong(attributes.originalVersion());
    }
    if ((flags & HAS_FINAL_LEAD) != 0) {
      target.putLong(attributes.finalLeadMillis());
    }
    if (attributes.hasBlindWriteVersion()) {
      target.putLong(attributes.blindWriteVersion());
    }
  }

  /**
   * Reads the fields that follow {@code flags}, in a body of {@code bodyBytes}.
   *
   * @throws IllegalArgumentException if no such body is valid
   */
  static RowAttributes readFields(int flags, int bodyBytes, ByteBuffer source) {
    int valueBytes = bodyBytes - computeSize(flags);
    if (valueBytes < 0 || ((flags & TOMBSTONE) != 0 && valueBytes > 0)) {
      throw new IllegalArgumentException(
          "a row of " + bodyBytes + " bytes has the invalid header flags " + flags);
    }
    long deadlineMillis =
        (flags & HAS_DEADLINE) == 0 ? RowAttributes.NO_DEADLINE : source.getLong();
    long sequence = (flags & HAS_SEQUENCE) == 0 ? RowAttributes.NO_SEQUENCE : source.getLong();
    RowAttributes attributes =
        new RowAttributes(
            isResult(flags),
            (flags & HASH) != 0,
            deadlineMillis,
            (flags & FINAL_DEADLINE) != 0,
            sequence,
            (flags & REWRITE) == 0 ? RowAttributes.NO_ORIGINAL_VERSION : source.getLong(),
            (flags & HAS_FINAL_LEAD) == 0 ? 0 : source.getLong(),
            hasBlindWriteVersion(flags) ? source.getLong() : RowAttributes.NO_BLIND_WRITE_VERSION);
    if (attributes.isPlain() || computeFlags(attributes) != (flags & ~TOMBSTONE)) {
      throw new IllegalArgumentException(
          "the header flags " + flags + " do not match " + attributes);
    }
    return attributes;
  }
}
