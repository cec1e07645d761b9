package dev.currant.server.security;

import static dev.currant.server.security.DatagramHeader.HEADER_BYTES;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Encrypts or decrypts the datagrams of one session with AES-256-GCM. The key is derived from the
 * session's whole header and the counter's epoch, and the nonce has the counter's low bits, so the
 * tag covers both without associated data. The rest of the nonce is a MAC of the packet: a memory
 * snapshot that is resumed twice repeats the counter and any random number. Owned by one thread.
 */
final class DatagramSession {
  private static final int TAG_BYTES = 16;
  private static final int PACKET_MAC_OFFSET = HEADER_BYTES + Long.BYTES;
  private static final int PACKET_MAC_BYTES = 6;
  private static final int CIPHERTEXT_OFFSET = PACKET_MAC_OFFSET + PACKET_MAC_BYTES;
  static final int OVERHEAD_BYTES = CIPHERTEXT_OFFSET + TAG_BYTES;

  /** A key protects 2^23 datagrams, within QUIC's AES-GCM limit of 2^28 for packets of 2 KiB. */
  static final int EPOCH_SHIFT = 23;

  private static final int NONCE_BYTES = 12;

  final byte[] header;

  private final ClusterSecret directionSecret;
  private final Cipher cipher;
  private final Mac packetMac;
  private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);

  /** The key of the latest datagram that was encrypted or found authentic. */
  private SecretKey key;

  private long keyEpoch;

  /** Copies the header at the start of {@code datagram}. */
  DatagramSession(ClusterSecret directionSecret, byte[] datagram) {
    this.directionSecret = directionSecret;
    header = Arrays.copyOf(datagram, HEADER_BYTES);
    key = deriveKey(keyEpoch);
    packetMac = directionSecret.createMac("nonce");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide AES-GCM", exception);
    }
  }

  static long getCounter(byte[] datagram) {
    return ByteBuffer.wrap(datagram).getLong(HEADER_BYTES);
  }

  boolean containsDatagram(byte[] datagram) {
    return Arrays.equals(header, 0, HEADER_BYTES, datagram, 0, HEADER_BYTES);
  }

  /** Returns the datagram's length. */
  int encryptPacket(long counter, byte[] packet, int length, byte[] datagram) {
    ByteBuffer.wrap(datagram).put(header).putLong(counter);
    packetMac.update(datagram, 0, PACKET_MAC_OFFSET);
    packetMac.update(packet, 0, length);
    System.arraycopy(packetMac.doFinal(), 0, datagram, PACKET_MAC_OFFSET, PACKET_MAC_BYTES);
    loadNonce(datagram);
    try {
      return CIPHERTEXT_OFFSET
          + runCipher(Cipher.ENCRYPT_MODE, counter, packet, 0, length, datagram, CIPHERTEXT_OFFSET);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot encrypt " + length + " bytes", exception);
    }
  }

  /** Returns the packet's length, or -1 if the datagram is not authentic. */
  int decryptDatagram(byte[] datagram, int length, byte[] packet) {
    int inputLength = length - CIPHERTEXT_OFFSET;
    long counter = getCounter(datagram);
    loadNonce(datagram);
    try {
      return runCipher(
          Cipher.DECRYPT_MODE, counter, datagram, CIPHERTEXT_OFFSET, inputLength, packet, 0);
    } catch (AEADBadTagException exception) {
      return -1;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot decrypt " + length + " bytes", exception);
    }
  }

  private void loadNonce(byte[] datagram) {
    nonce.putLong(NONCE_BYTES - Long.BYTES, getCounter(datagram));
    nonce.put(0, datagram, PACKET_MAC_OFFSET, PACKET_MAC_BYTES);
  }

  private int runCipher(
      int mode, long counter, byte[] input, int offset, int length, byte[] output, int outputOffset)
      throws GeneralSecurityException {
    long epoch = counter >>> EPOCH_SHIFT;
    SecretKey epochKey = epoch == keyEpoch ? key : deriveKey(epoch);
    cipher.init(mode, epochKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
    int outputLength = cipher.doFinal(input, offset, length, output, outputOffset);
    key = epochKey;
    keyEpoch = epoch;
    return outputLength;
  }

  private SecretKey deriveKey(long epoch) {
    return directionSecret.deriveKey(
        "AES", ByteBuffer.allocate(HEADER_BYTES + Long.BYTES).put(header).putLong(epoch).array());
  }
}
