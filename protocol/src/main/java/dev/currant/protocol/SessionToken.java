package dev.currant.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * One hybrid-clock value per region, merged by maximum. Mutable and not thread-safe.
 *
 * <p>The text form is unpadded base64url of a format byte, a 4-byte cluster tag and 8 bytes per
 * region, all big-endian. A token needs no signature: a node only compares it with its own clocks,
 * so a forged token can slow its sender's requests and nothing else.
 */
public final class SessionToken {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final int clusterTag;
  private final long[] regionClocks;

  /** Creates the token of a session that has seen nothing. */
  public SessionToken(String clusterId, int regionCount) {
    this.clusterTag = clusterId.hashCode();
    this.regionClocks = new long[regionCount];
  }

  /**
   * Merges a token in text form into this one.
   *
   * @throws IllegalArgumentException if it is malformed or belongs to another cluster
   */
  public void mergeText(byte[] buffer, int offset, int length) {
    ByteBuffer decoded;
    try {
      decoded = Base64.getUrlDecoder().decode(ByteBuffer.wrap(buffer, offset, length));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("session token is malformed", exception);
    }
    if (decoded.remaining() < HEADER_BYTES || decoded.get() != FORMAT_VERSION) {
      throw new IllegalArgumentException("session token is malformed");
    }
    if (decoded.getInt() != clusterTag) {
      throw new IllegalArgumentException("session token belongs to another cluster");
    }
    if (decoded.remaining() != Long.BYTES * regionClocks.length) {
      throw new IllegalArgumentException("session token is malformed");
    }
    for (int regionIndex = 0; regionIndex < regionClocks.length; regionIndex++) {
      mergeClock(regionIndex, decoded.getLong());
    }
  }

  public void mergeToken(SessionToken other) {
    for (int regionIndex = 0; regionIndex < regionClocks.length; regionIndex++) {
      mergeClock(regionIndex, other.regionClocks[regionIndex]);
    }
  }

  public void mergeClock(int regionIndex, long clock) {
    regionClocks[regionIndex] = Math.max(regionClocks[regionIndex], clock);
  }

  /** Returns the highest clock among the regions other than {@code regionIndex}. */
  public long getHighestForeignClock(int regionIndex) {
    long highestClock = 0;
    for (int index = 0; index < regionClocks.length; index++) {
      if (index != regionIndex) {
        highestClock = Math.max(highestClock, regionClocks[index]);
      }
    }
    return highestClock;
  }

  public void clearClocks() {
    Arrays.fill(regionClocks, 0);
  }

  /** Returns the text form as ASCII bytes. */
  public byte[] encodeText() {
    ByteBuffer encoded = ByteBuffer.allocate(HEADER_BYTES + Long.BYTES * regionClocks.length);
    encoded.put(FORMAT_VERSION).putInt(clusterTag);
    for (long clock : regionClocks) {
      encoded.putLong(clock);
    }
    return Base64.getUrlEncoder().withoutPadding().encode(encoded.array());
  }
}
