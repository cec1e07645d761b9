package dev.currant.protocol;

/** Size limits of the public interface. Input past a limit gets an {@code ERR} reply. */
public final class Limits {
  /** A key must fit in one peer packet together with its header. */
  public static final int MAX_KEY_BYTES = 1024;

  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** Fits the two values of {@code SET} with {@code IFEQ}. */
  public static final int MAX_UPDATE_BYTES = 2 * MAX_VALUE_BYTES + 128;

  public static final int MAX_KEYS_PER_COMMAND = 10_000;
  public static final int MAX_DEADLINE_MILLIS = 60_000;
  public static final int MAX_REPLICA_COUNT = 5;

  /** Bounds the member ids of a shard: voters have 0 to N-1, and read replicas any of the rest. */
  public static final int MAX_MEMBER_COUNT = Integer.SIZE;

  private Limits() {}
}
