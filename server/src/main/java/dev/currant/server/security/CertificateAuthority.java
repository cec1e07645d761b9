package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Creates a cluster's CA, and the certificates that nodes present to clients. */
final class CertificateAuthority {
  private static final Duration CA_LIFETIME = Duration.ofDays(20 * 365);

  /** Keeps a new certificate valid on hosts whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  private static final int SERIAL_NUMBER_BITS = 127;

  private CertificateAuthority() {}

  static TlsIdentity createAuthority() throws IOException {
    try {
      return signAuthority();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide ECDSA with P-256", exception);
    }
  }

  private static TlsIdentity signAuthority() throws IOException, GeneralSecurityException {
    KeyPair keyPair = PeerKeyManager.createKeyPair();
    X500Principal name = new X500Principal("CN=Currant CA " + UUID.randomUUID());
    Instant now = Instant.now();
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
                name,
                createSerialNumber(),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(CA_LIFETIME)),
                name,
                keyPair.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(
                Extension.subjectKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()));
    TlsIdentity signer = new TlsIdentity(keyPair.getPrivate(), List.of());
    return new TlsIdentity(keyPair.getPrivate(), List.of(signCertificate(builder, signer)));
  }

  /** The certificate has the validity of the CA's, so it does not depend on this host's clock. */
  static TlsIdentity issueIdentity(TlsIdentity authority, Set<String> hosts)
      throws IOException, GeneralSecurityException {
    X509Certificate issuer = authority.chain().getFirst();
    if (issuer.getBasicConstraints() < 0) {
      throw new ConfigException(
          "tls_ca_file is not a CA certificate; set tls_certificate_file to present it as it is");
    }
    KeyPair keyPair = PeerKeyManager.createKeyPair();
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::createName).toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
                issuer,
                createSerialNumber(),
                issuer.getNotBefore(),
                issuer.getNotAfter(),
                new X500Principal("CN=Currant node"),
                keyPair.getPublic())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer));
    List<X509Certificate> chain = new ArrayList<>(authority.chain());
    chain.addFirst(signCertificate(builder, authority));
    return new TlsIdentity(keyPair.getPrivate(), List.copyOf(chain));
  }

  private static GeneralName createName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return isAddress
        ? new GeneralName(
            GeneralName.iPAddress,
            new DEROctetString(NetUtil.createByteArrayFromIpAddressString(host)))
        : new GeneralName(GeneralName.dNSName, host);
  }

  private static BigInteger createSerialNumber() {
    return new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE);
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, TlsIdentity signer) throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder(signer.getSignatureAlgorithm()).build(signer.key())));
    } catch (OperatorCreationException exception) {
      throw new GeneralSecurityException(exception);
    }
  }
}
