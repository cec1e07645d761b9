package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.util.encoders.DecoderException;

/**
 * A private key and its certificate chain, with their PEM form. Immutable.
 *
 * @param chain starts with the key's own certificate
 */
record TlsIdentity(PrivateKey key, List<X509Certificate> chain) {
  /** Throws {@link ConfigException} unless the files hold a chain and its key. */
  static TlsIdentity readIdentity(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    TlsIdentity identity = new TlsIdentity(readKey(keyFile), readCertificates(certificateFile));
    if (!identity.isKeyMatching()) {
      throw new ConfigException(
          "%s is not the key of the first certificate in %s".formatted(keyFile, certificateFile));
    }
    return identity;
  }

  /**
   * Selects the authority of {@code keyFile} from a bundle in any order, with its issuers. Throws
   * {@link ConfigException} if no certificate has that key.
   */
  static TlsIdentity readAuthority(Path bundleFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> bundle = readCertificates(bundleFile);
    PrivateKey key = readKey(keyFile);
    for (X509Certificate certificate : bundle) {
      TlsIdentity identity = new TlsIdentity(key, buildChain(certificate, bundle));
      if (identity.isKeyMatching()) {
        return identity;
      }
    }
    throw new ConfigException(
        "%s is not the key of any certificate in %s".formatted(keyFile, bundleFile));
  }

  private static List<X509Certificate> buildChain(
      X509Certificate first, List<X509Certificate> bundle) {
    List<X509Certificate> chain = new ArrayList<>();
    X509Certificate next = first;
    while (next != null && !chain.contains(next)) {
      chain.add(next);
      X500Principal issuer = next.getIssuerX500Principal();
      next =
          issuer.equals(next.getSubjectX500Principal())
              ? null
              : bundle.stream()
                  .filter(other -> other.getSubjectX500Principal().equals(issuer))
                  .findFirst()
                  .orElse(null);
    }
    return List.copyOf(chain);
  }

  private static List<X509Certificate> readCertificates(Path certificateFile)
      throws GeneralSecurityException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object block : readPemBlocks(certificateFile)) {
      if (block instanceof X509CertificateHolder holder) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      }
    }
    if (certificates.isEmpty()) {
      throw new ConfigException(certificateFile + " contains no PEM certificate");
    }
    return List.copyOf(certificates);
  }

  String getSignatureAlgorithm() {
    return switch (key.getAlgorithm()) {
      case "RSA" -> "SHA256withRSA";
      case "EC", "ECDSA" -> "SHA256withECDSA";
      default ->
          throw new ConfigException(
              "tls_key_file has the algorithm %s; it must be RSA or EC"
                  .formatted(key.getAlgorithm()));
    };
  }

  String encodeKey() throws IOException {
    return encodePem(new JcaPKCS8Generator(key, null));
  }

  String encodeChain() throws IOException {
    StringBuilder text = new StringBuilder();
    for (X509Certificate certificate : chain) {
      text.append(encodePem(certificate));
    }
    return text.toString();
  }

  private boolean isKeyMatching() throws GeneralSecurityException {
    PublicKey publicKey = chain.getFirst().getPublicKey();
    Signature signature = Signature.getInstance(getSignatureAlgorithm());
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    try {
      signature.initVerify(publicKey);
      return signature.verify(signatureBytes);
    } catch (InvalidKeyException | SignatureException keyTypeMismatch) {
      return false;
    }
  }

  private static PrivateKey readKey(Path file) throws IOException {
    for (Object block : readPemBlocks(file)) {
      Object content = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
      if (content instanceof PrivateKeyInfo keyInfo) {
        return new JcaPEMKeyConverter().getPrivateKey(keyInfo);
      }
    }
    throw new ConfigException(file + " contains no unencrypted PEM private key");
  }

  private static List<Object> readPemBlocks(Path file) {
    List<Object> blocks = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(ConfigText.readText(file)))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        blocks.add(block);
      }
    } catch (IOException | DecoderException exception) {
      throw new ConfigException(file + " is not valid PEM: " + exception.getMessage(), exception);
    }
    return blocks;
  }

  private static String encodePem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
