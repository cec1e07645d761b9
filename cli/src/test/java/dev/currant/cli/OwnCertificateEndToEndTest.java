package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OwnCertificateEndToEndTest {
  /** Bug 1320. */
  @Test
  @Timeout(120)
  void startFailsIfTheCertificateLacksTheNodesHost(@TempDir Path directory) throws Exception {
    writeCertificate(directory, "secp384r1", /* hasHost= */ false);
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      startCluster(cluster, directory).assertFailure("subjectAltName=IP:127.0.0.1");

      assertThat(cluster.listProcesses()).isEmpty();
    }
  }

  /** Bug 1583. */
  @Test
  @Timeout(120)
  void statusReachesANodeWithTheCurveP521(@TempDir Path directory) throws Exception {
    writeCertificate(directory, "secp521r1", /* hasHost= */ true);
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
      startCluster(cluster, directory).assertSuccess();

      assertThat(
              CommandResult.runCommand(
                      "cluster",
                      "status",
                      "--topology",
                      directory.resolve("cluster/topology.json"),
                      "--ca-file",
                      directory.resolve("node.crt"))
                  .assertSuccess())
          .contains("serving")
          .doesNotContain("unresponsive");
    }
  }

  private static CommandResult startCluster(TestCluster cluster, Path directory) {
    return cluster.startCluster(
        "--regions=1",
        "--set=tls_certificate_file=" + directory.resolve("node.crt"),
        "--set=tls_key_file=" + directory.resolve("node.key"));
  }

  private static void writeCertificate(Path directory, String curveName, boolean hasHost)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curveName));
    KeyPair keyPair = generator.generateKeyPair();
    X500Principal name = new X500Principal("CN=localhost");
    Date startDate = Date.from(Instant.EPOCH);
    Date endDate = Date.from(Instant.now().plusSeconds(3600));
    var builder =
        new JcaX509v3CertificateBuilder(
            name, BigInteger.ONE, startDate, endDate, name, keyPair.getPublic());
    if (hasHost) {
      builder.addExtension(
          Extension.subjectAlternativeName,
          /* isCritical= */ false,
          new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1")));
    }
    writePem(
        directory.resolve("node.crt"),
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate())));
    writePem(directory.resolve("node.key"), new JcaPKCS8Generator(keyPair.getPrivate(), null));
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
  }
}
