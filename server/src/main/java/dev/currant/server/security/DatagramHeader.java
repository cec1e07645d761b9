package dev.currant.server.security;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;

/**
 * The header of a protected datagram, and its authentication. Owned by one thread.
 *
 * <pre>
 * type (1) | sender's replica index (1) | session id (12) | challenge (8) | header MAC (8)
 * DATA continues with: counter (8) | packet MAC (6) | ciphertext | GCM tag (16)
 * </pre>
 *
 * The header is constant within a session. Its MAC lets a receiver drop junk before it derives a
 * key.
 */
final class DatagramHeader {
  /** Both differ from the first byte of an unprotected packet. */
  static final byte DATA = (byte) 0xc1;

  static final byte CHALLENGE = (byte) 0xc2;

  static final int TYPE_OFFSET = 0;
  static final int SENDER_OFFSET = 1;
  static final int SESSION_ID_OFFSET = 2;
  static final int SESSION_ID_BYTES = 12;
  static final int CHALLENGE_OFFSET = SESSION_ID_OFFSET + SESSION_ID_BYTES;
  static final int MAC_OFFSET = CHALLENGE_OFFSET + Long.BYTES;
  static final int HEADER_BYTES = MAC_OFFSET + Long.BYTES;

  private final Mac mac;
  private final ByteBuffer digest;

  DatagramHeader(ClusterSecret directionSecret) {
    mac = directionSecret.createMac("header");
    digest = ByteBuffer.allocate(mac.getMacLength());
  }

  static long getChallenge(byte[] header) {
    return ByteBuffer.wrap(header).getLong(CHALLENGE_OFFSET);
  }

  static boolean hasSameSessionId(byte[] first, byte[] second) {
    return Arrays.equals(
        first, SESSION_ID_OFFSET, CHALLENGE_OFFSET, second, SESSION_ID_OFFSET, CHALLENGE_OFFSET);
  }

  /** Completes {@code header}, which already holds its session id. */
  void signHeader(byte[] header, byte type, int senderIndex, long challenge) {
    ByteBuffer fields = ByteBuffer.wrap(header);
    fields.put(TYPE_OFFSET, type).put(SENDER_OFFSET, (byte) senderIndex);
    fields.putLong(CHALLENGE_OFFSET, challenge).putLong(MAC_OFFSET, computeMac(header));
  }

  boolean isAuthentic(byte[] header) {
    return ByteBuffer.wrap(header).getLong(MAC_OFFSET) == computeMac(header);
  }

  private long computeMac(byte[] header) {
    try {
      mac.update(header, 0, MAC_OFFSET);
      mac.doFinal(digest.array(), 0);
      return digest.getLong(0);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot compute a header MAC", exception);
    }
  }
}
