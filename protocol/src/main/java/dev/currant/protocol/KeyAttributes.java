package dev.currant.protocol;

import java.util.StringJoiner;

/**
 * What scans, the changes feed and bulk writes carry for a key besides its value. The text form is
 * a list of words, such as {@code hash deadline=1800000000000 sequence=7}.
 *
 * @param deadlineMillis the Unix time at which the key expires, or {@link #NO_DEADLINE}
 * @param sequence the key's {@code SEQUENCE} number, or {@link #NO_SEQUENCE}
 */
public record KeyAttributes(Type type, long deadlineMillis, long sequence) {
  public static final long NO_DEADLINE = 0;
  public static final long NO_SEQUENCE = -1;

  /** The attributes of a string without a deadline or a sequence number. Their text is empty. */
  public static final KeyAttributes NONE = new KeyAttributes(Type.STRING, NO_DEADLINE, NO_SEQUENCE);

  private static final String DEADLINE_PREFIX = "deadline=";
  private static final String SEQUENCE_PREFIX = "sequence=";

  /** What the key's value is. The ordinals are part of the peer protocol. */
  public enum Type {
    STRING,
    /** The value has the form of {@link HashCodec}. */
    HASH,
    /** The key is missing, and the value is empty. */
    DELETED
  }

  public KeyAttributes {
    if (deadlineMillis < 0 || sequence < NO_SEQUENCE) {
      throw new IllegalArgumentException(
          "deadlineMillis " + deadlineMillis + " or sequence " + sequence + " is negative");
    } else if (type == Type.DELETED && deadlineMillis != NO_DEADLINE) {
      throw new IllegalArgumentException("a deleted key cannot have a deadline");
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code text} is no result of {@link #formatText}.
   */
  public static KeyAttributes parseText(String text) {
    if (text.isEmpty()) {
      return NONE;
    }
    Type type = Type.STRING;
    long deadlineMillis = NO_DEADLINE;
    long sequence = NO_SEQUENCE;
    for (String word : text.split(" ", 4)) {
      if (type == Type.STRING && (word.equals("hash") || word.equals("deleted"))) {
        type = word.equals("hash") ? Type.HASH : Type.DELETED;
      } else if (deadlineMillis == NO_DEADLINE && word.startsWith(DEADLINE_PREFIX)) {
        deadlineMillis = parseNumber(word, DEADLINE_PREFIX, 1);
      } else if (sequence == NO_SEQUENCE && word.startsWith(SEQUENCE_PREFIX)) {
        sequence = parseNumber(word, SEQUENCE_PREFIX, 0);
      } else {
        throw new IllegalArgumentException(
            "the attributes are hash or deleted, deadline=UNIX_MILLISECONDS and sequence=NUMBER, each at most once");
      }
    }
    return new KeyAttributes(type, deadlineMillis, sequence);
  }

  public String formatText() {
    StringJoiner words = new StringJoiner(" ");
    if (type != Type.STRING) {
      words.add(isHash() ? "hash" : "deleted");
    }
    if (hasDeadline()) {
      words.add(DEADLINE_PREFIX + deadlineMillis);
    }
    if (sequence != NO_SEQUENCE) {
      words.add(SEQUENCE_PREFIX + sequence);
    }
    return words.toString();
  }

  /** Throws {@link IllegalArgumentException} if no row with these attributes has {@code value}. */
  public void checkValue(byte[] value) {
    if (value.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "the value has " + value.length + " bytes; the limit is " + Limits.MAX_VALUE_BYTES);
    } else if (isHash()) {
      HashCodec.validateHash(value);
    } else if (isDeleted() && value.length > 0) {
      throw new IllegalArgumentException("the value of a deleted key must be empty");
    }
  }

  public boolean isEmpty() {
    return type == Type.STRING && !hasDeadline() && sequence == NO_SEQUENCE;
  }

  public boolean isHash() {
    return type == Type.HASH;
  }

  public boolean isDeleted() {
    return type == Type.DELETED;
  }

  public boolean hasDeadline() {
    return deadlineMillis != NO_DEADLINE;
  }

  /** Returns the attributes that the key has once it has expired. */
  public KeyAttributes toExpired() {
    return new KeyAttributes(Type.DELETED, NO_DEADLINE, sequence);
  }

  private static long parseNumber(String word, String prefix, long minimum) {
    long number;
    try {
      number = Long.parseLong(word.substring(prefix.length()));
    } catch (NumberFormatException exception) {
      number = Long.MIN_VALUE;
    }
    if (number < minimum) {
      throw new IllegalArgumentException(
          prefix + " needs an integer from " + minimum + " to 2^63-1");
    }
    return number;
  }
}
