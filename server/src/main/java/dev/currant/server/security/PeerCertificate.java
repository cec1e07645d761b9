package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;

/**
 * An X.509 certificate whose signature is an HMAC under the cluster secret. The JDK's TLS has no
 * external pre-shared keys; this gives the same trust without a certificate authority, and without
 * an expiry that a wrong clock could trigger.
 */
final class PeerCertificate {
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;

  /** The DER object identifier 1.2.840.113549.2.9, hmacWithSHA256. */
  private static final String ALGORITHM_HEX = "06082a864886f70d0209";

  private PeerCertificate() {}

  static X509Certificate issueCertificate(ClusterSecret secret, PublicKey publicKey)
      throws GeneralSecurityException {
    byte[] algorithm = encodeDer(SEQUENCE, HexFormat.of().parseHex(ALGORITHM_HEX));
    byte[] name = new X500Principal("CN=currant node").getEncoded();
    byte[] validity =
        encodeDer(SEQUENCE, encodeTime("19700101000000Z"), encodeTime("99991231235959Z"));
    byte[] serialNumber = encodeDer(INTEGER, new byte[] {1});
    byte[] body =
        encodeDer(SEQUENCE, serialNumber, algorithm, name, validity, name, publicKey.getEncoded());
    byte[] signature = encodeDer(BIT_STRING, new byte[] {0}, computeSignature(secret, body));
    byte[] certificate = encodeDer(SEQUENCE, body, algorithm, signature);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificate));
  }

  static byte[] computeSignature(ClusterSecret secret, byte[] body) {
    return secret.createMac("certificate").doFinal(body);
  }

  private static byte[] encodeTime(String time) {
    return encodeDer(GENERALIZED_TIME, time.getBytes(US_ASCII));
  }

  /** Encodes a value of less than 64 KiB. */
  private static byte[] encodeDer(int tag, byte[]... parts) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      content.writeBytes(part);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (content.size() > 0xff) {
      output.write(0x82);
      output.write(content.size() >> Byte.SIZE);
    } else if (content.size() > 0x7f) {
      output.write(0x81);
    }
    output.write(content.size());
    output.writeBytes(content.toByteArray());
    return output.toByteArray();
  }
}
