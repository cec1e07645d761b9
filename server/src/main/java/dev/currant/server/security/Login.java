package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** What a connection authenticated with. It is checked again whenever the credentials change. */
public sealed interface Login {
  /** Returns null if {@code credentials} do not accept this login. */
  @Nullable User findUser(Credentials credentials);

  /** Returns the fingerprint of the password or the cluster secret that it rests on. */
  String getFingerprint(Credentials credentials);

  /** A client's {@code AUTH}. */
  record PasswordLogin(String userName, String passwordDigest) implements Login {
    public PasswordLogin(String userName, byte[] password) {
      this(userName, Fingerprints.computeDigest(password));
    }

    @Override
    public @Nullable User findUser(Credentials credentials) {
      ClientPasswords passwords = credentials.clientPasswords();
      return passwords == null ? null : passwords.findUser(userName, passwordDigest);
    }

    @Override
    public String getFingerprint(Credentials credentials) {
      return Fingerprints.abbreviateDigest(passwordDigest);
    }
  }

  /**
   * Another node's {@link PeerCertificate}, whose private key the TLS handshake has verified. After
   * a change of the cluster secret, the node sends the same certificate's new signature with {@code
   * AUTH @node SIGNATURE}, so the connection stays open.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record NodeLogin(byte[] certificateBody, String signatureHex) implements Login {
    /** No user can have this name. */
    public static final String USER_NAME = "@node";

    /** {@code session} must have completed a handshake of {@link PeerTls}. */
    public static NodeLogin readSession(SSLSession session) {
      try {
        return readCertificate((X509Certificate) session.getPeerCertificates()[0]);
      } catch (SSLPeerUnverifiedException | CertificateException exception) {
        throw new IllegalStateException("a verified peer has no certificate", exception);
      }
    }

    static NodeLogin readCertificate(X509Certificate certificate) throws CertificateException {
      return new NodeLogin(
          certificate.getTBSCertificate(), HexFormat.of().formatHex(certificate.getSignature()));
    }

    @Override
    public @Nullable User findUser(Credentials credentials) {
      return findSecret(credentials.clusterSecrets()) == null ? null : User.UNRESTRICTED;
    }

    @Override
    public String getFingerprint(Credentials credentials) {
      ClusterSecret secret = findSecret(credentials.clusterSecrets());
      return secret == null ? "" : secret.getFingerprint();
    }

    @Nullable ClusterSecret findSecret(List<ClusterSecret> secrets) {
      for (ClusterSecret secret : secrets) {
        String expectedHex =
            HexFormat.of().formatHex(PeerCertificate.computeSignature(secret, certificateBody));
        if (MessageDigest.isEqual(expectedHex.getBytes(UTF_8), signatureHex.getBytes(UTF_8))) {
          return secret;
        }
      }
      return null;
    }
  }
}
