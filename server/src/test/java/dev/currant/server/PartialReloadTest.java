package dev.currant.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.config.NodeConfig;
import dev.currant.server.security.ClusterSecret;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.Credentials;
import dev.currant.server.security.Login;
import dev.currant.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of valid secret files while another file is invalid (bug 1738). */
final class PartialReloadTest {
  private static final String USERS = "removed read-only\nleaked read-only\nkept read-only\n";
  private static final String NEW_SECRET = "0123456789abcdef".repeat(4);

  @TempDir private Path directory;
  private NodeConfig config;
  private CredentialStore store;

  @BeforeEach
  void readCredentials() throws IOException {
    Files.writeString(directory.resolve("users.conf"), USERS);
    SecretFiles.createClusterSecrets(directory, true);
    Map<String, String> settings = new HashMap<>();
    SecretFiles.getFileNames(true)
        .forEach(
            (setting, file) -> settings.put(setting.getName(), directory.resolve(file).toString()));
    try (TestCluster cluster = new TestCluster(directory, List.of("a"), 1, settings)) {
      config = cluster.createConfig("a0");
    }
    store = new CredentialStore(Credentials.readCredentials(config));
  }

  @ParameterizedTest
  @CsvSource({
    "read-only.password, short",
    "kept.password, \\0",
    "kept.password.rotation, \\0",
    "leaked.password.rotation, \\0",
    "cluster.secret, short",
    "ca.key, short",
    "ca.crt, \\0",
    "users.conf, kept no-role"
  })
  void passwordIsReplacedBesideAnInvalidFile(String invalidFile, String text) throws IOException {
    Login leaked = readLogin("leaked");
    Login kept = readLogin("kept");
    List<ClusterSecret> secrets = store.getCredentials().clusterSecrets();
    writeFile(invalidFile, text.translateEscapes());

    writeFile("leaked.password", NEW_SECRET);

    assertThat(isAccepted(leaked)).isFalse();
    assertThat(isAccepted(readLogin("leaked"))).isTrue();
    assertThat(isAccepted(kept)).isTrue();
    assertThat(store.getCredentials().clusterSecrets()).isEqualTo(secrets);
    assertThat(store.getCredentials().clientTls()).isNotNull();
    assertThat(store.getReloadError()).contains(invalidFile);
    assertThat(store.getAppliedFingerprints()).isEmpty();
  }

  @Test
  void userIsRemovedBesideAMissingPasswordAndReturnsWithTheOldFiles() throws IOException {
    Login removed = readLogin("removed");
    List<String> fingerprints = store.getAppliedFingerprints();

    writeFile("users.conf", USERS.replace("removed", "added"));
    assertThat(isAccepted(removed)).isFalse();
    assertThat(store.getReloadError()).contains("added.password");

    writeFile("users.conf", USERS);
    assertThat(isAccepted(removed)).isTrue();
    assertThat(store.getReloadError()).isEmpty();
    assertThat(store.getAppliedFingerprints()).isEqualTo(fingerprints);
  }

  @Test
  void clusterSecretIsReplacedBesideAnInvalidFile() throws IOException {
    List<ClusterSecret> secrets = store.getCredentials().clusterSecrets();
    writeFile("admin.password", "short");

    writeFile("cluster.secret", NEW_SECRET);

    assertThat(store.getCredentials().clusterSecrets())
        .hasSize(1)
        .doesNotContainAnyElementsOf(secrets);
  }

  /** An expected failure: see journal/narrowed-promises.md. The node should keep all its users. */
  @Test
  void knownIssueValidFileAppliesBesideAnInvalidOne() throws IOException {
    Login removed = readLogin("removed");
    writeFile("admin.password", "short");

    writeFile("users.conf", USERS.replace("removed read-only\n", ""));

    assertThat(isAccepted(removed)).isFalse();
  }

  @Test
  void copiedSecretGrantsNothingNew() throws IOException {
    Login kept = readLogin("kept");
    String password = Files.readString(directory.resolve("kept.password")).strip();
    List<ClusterSecret> secrets = store.getCredentials().clusterSecrets();
    Login admin = new Login.PasswordLogin("default", password.getBytes(UTF_8));

    writeFile("cluster.secret", password);
    assertThat(store.getCredentials().clusterSecrets()).isEqualTo(secrets);

    writeFile("cluster.secret", NEW_SECRET);
    writeFile("kept.password", "short");
    writeFile("admin.password", password);
    assertThat(isAccepted(admin)).isFalse();
    assertThat(isAccepted(kept)).isTrue();
  }

  private Login readLogin(String userName) throws IOException {
    String password = SecretFiles.readPassword(directory.resolve(userName + ".password"));
    return new Login.PasswordLogin(userName, password.getBytes(UTF_8));
  }

  private boolean isAccepted(Login login) {
    return login.findUser(store.getCredentials()) != null;
  }

  private void writeFile(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name), text);
    // The store reads files that were equal at two polls.
    store.pollFiles(config);
    store.pollFiles(config);
  }
}
