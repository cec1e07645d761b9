package dev.currant.protocol;

import java.nio.ByteBuffer;

/**
 * A node's reply to {@code LEASE}. It applies to a key whose row the connection reads after this
 * request, or has read after an earlier one with no listing of the key since. Keys are listed by
 * {@link #hashKey}.
 *
 * @param continuous false if changes since the connection's previous grant are missing from {@code
 *     changedHashes}; this grant then applies to no earlier read
 * @param durationNanos from the sending of the request, for how long no write is acknowledged that
 *     is newer than such a row; 0 if the node cannot promise that
 * @param coveredClock such a row is at least as new as any that a token up to this clock covers
 * @param changedHashes the keys whose rows were installed since the previous grant
 * @param excludedHashes the keys to which this grant does not apply, because a pending entry of
 *     theirs can be acknowledged sooner
 * @param purgeBound if it differs from the previous grant's, this grant applies to no earlier read
 *     of a key without a value
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record LeaseGrant(
    boolean continuous,
    long durationNanos,
    long coveredClock,
    long[] changedHashes,
    long[] excludedHashes,
    long purgeBound) {
  /**
   * Follows {@code UNAVAILABLE} for a {@code LOCAL} read of a slot that has moved, on a connection
   * that asks for leases. They do not apply to a forwarded row, so the client must know of one.
   */
  public static final String FORWARDING_REQUIRED =
      "the slot has moved; repeat the read without LOCAL";

  private static final long HASH_SEED = 0x6c65_6173_6573_2e31L;

  public static long hashKey(byte[] key) {
    return hashKey(key, 0, key.length);
  }

  public static long hashKey(byte[] buffer, int offset, int length) {
    return KeyHash.hashBytes(HASH_SEED, buffer, offset, length);
  }

  /** Returns the wire form: 8 big-endian bytes per hash. */
  public static byte[] encodeHashes(long[] hashes) {
    byte[] bytes = new byte[hashes.length * Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().put(hashes);
    return bytes;
  }

  public static long[] decodeHashes(byte[] bytes) {
    long[] hashes = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(hashes);
    return hashes;
  }
}
