package dev.currant.storage.peer;

import dev.currant.protocol.KeyHash;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;

/**
 * The rows that one step of anti-entropy compares.
 *
 * @param settledClock a key with a higher version on either replica is left out
 * @param purgeBound tombstones up to it are left out
 * @param moveEpoch both replicas must have completed this move, and no later one
 */
record DigestRange(
    long startPosition,
    long endPosition,
    long settledClock,
    long hashSeed,
    long purgeBound,
    long moveEpoch) {
  static DigestRange readRange(ByteBuffer source) {
    return new DigestRange(
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong());
  }

  /** A digest is the sum of these over its rows. */
  static long hashVersion(long keyHash, long version) {
    return KeyHash.combineHash(keyHash, version);
  }

  /** Returns a frame that starts with this range and has room for {@code numberCount} more. */
  ByteBuffer startFrame(int numberCount) {
    return FrameConnection.allocateFrame((6 + numberCount) * Long.BYTES)
        .putLong(startPosition)
        .putLong(endPosition)
        .putLong(settledClock)
        .putLong(hashSeed)
        .putLong(purgeBound)
        .putLong(moveEpoch);
  }

  boolean isSettled(long version) {
    return Versions.getStamp(version) <= settledClock;
  }
}
