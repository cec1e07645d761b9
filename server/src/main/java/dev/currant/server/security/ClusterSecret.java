package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** A node in a tree of keys that HKDF-SHA256 derives from the cluster secret. Immutable. */
public final class ClusterSecret {
  static final int KEY_BYTES = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final SecretKey key;
  private final String fingerprint;

  /** {@code keyBytes} must be 32 uniformly random bytes, so HKDF needs no extraction step. */
  ClusterSecret(byte[] keyBytes) {
    this(keyBytes, Fingerprints.fingerprintValue(HexFormat.of().formatHex(keyBytes)));
  }

  private ClusterSecret(byte[] keyBytes, String fingerprint) {
    this.key = new SecretKeySpec(keyBytes, "Generic");
    this.fingerprint = fingerprint;
  }

  static ClusterSecret parseSecret(String hexText) {
    return new ClusterSecret(
        HexFormat.of().parseHex(hexText), Fingerprints.fingerprintValue(hexText));
  }

  /** Identifies the root of the tree. */
  String getFingerprint() {
    return fingerprint;
  }

  /** Returns an independent secret for each distinct {@code label}. */
  public ClusterSecret deriveSecret(String label) {
    return new ClusterSecret(deriveKey("Generic", label.getBytes(UTF_8)).getEncoded(), fingerprint);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ClusterSecret secret && key.equals(secret.key);
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  SecretKey deriveKey(String algorithm, byte[] context) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(algorithm, HKDFParameterSpec.expandOnly(key, context, KEY_BYTES));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide HKDF-SHA256", exception);
    }
  }

  Mac createMac(String label) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(deriveKey(MAC_ALGORITHM, label.getBytes(UTF_8)));
      return mac;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide " + MAC_ALGORITHM, exception);
    }
  }
}
