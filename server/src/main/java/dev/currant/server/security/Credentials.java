package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's secrets.
 *
 * @param clusterSecrets the one to send with, and then the others to accept; empty if traffic among
 *     nodes is neither authenticated nor encrypted
 * @param clientPasswords null if clients need no {@code AUTH}
 * @param clientTls null if clients cannot use TLS
 * @param fingerprints of the files that these come from
 */
public record Credentials(
    List<ClusterSecret> clusterSecrets,
    @Nullable ClientPasswords clientPasswords,
    @Nullable ClientTls clientTls,
    List<String> fingerprints) {
  public static final Credentials NONE = new Credentials(List.of(), null, null, List.of());

  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
  private static final String REMEDY =
      "run 'currant cluster secrets --output-dir D' once, and give every node the same files";

  /**
   * Reads the files that the settings name.
   *
   * @throws ConfigException if one is invalid, or if the node would be reachable without them
   */
  public static Credentials readCredentials(NodeConfig config) throws IOException {
    NodeSettings settings = config.getSettings();
    Path secretFile = settings.findPath(Setting.CLUSTER_SECRET_FILE);
    boolean isLoopback = config.getClientListenAddress().getAddress().isLoopbackAddress();
    if (!isLoopback
        && (secretFile == null || settings.findPath(Setting.CLIENT_PASSWORD_FILE) == null)) {
      throw new ConfigException(
          ("listen_host is '%s', which is not loopback, so cluster_secret_file and"
                  + " client_password_file must be set; %s")
              .formatted(settings.getText(Setting.LISTEN_HOST), REMEDY));
    }
    // Nodes authenticate and encrypt forwarded requests with the cluster secret.
    requireSetting(settings, Setting.CLIENT_PASSWORD_FILE, Setting.CLUSTER_SECRET_FILE);
    requireSetting(settings, Setting.TLS_KEY_FILE, Setting.CLUSTER_SECRET_FILE);
    requireSetting(settings, Setting.READ_ONLY_PASSWORD_FILE, Setting.CLIENT_PASSWORD_FILE);
    requireSetting(settings, Setting.ADMIN_PASSWORD_FILE, Setting.CLIENT_PASSWORD_FILE);

    Credentials credentials = readFiles(config);
    if (!isLoopback) {
      checkExposure(settings);
    }
    return credentials;
  }

  /** Reads the files of settings that {@link #readCredentials} has accepted. */
  static Credentials readFiles(NodeConfig config) throws IOException {
    NodeSettings settings = config.getSettings();
    // First, so that a concurrent change shows as a difference later.
    List<String> fingerprints = Fingerprints.fingerprintSettings(settings);
    ClientTls tls = ClientTls.readTls(config);
    Map<User, Path> passwordFiles = ClientPasswords.listPasswordFiles(settings);
    if (!passwordFiles.isEmpty()) {
      requireSetting(settings, Setting.USERS_FILE, Setting.CLIENT_PASSWORD_FILE);
    }
    if (settings.isNone(Setting.CLUSTER_SECRET_FILE)) {
      return NONE;
    }
    String label = "currant 1 cluster " + config.getTopology().clusterId();
    List<ClusterSecret> secrets =
        RotationFile.readAcceptedValues(
                settings.getPath(Setting.CLUSTER_SECRET_FILE), SecretFiles::validateClusterSecret)
            .stream()
            .map(text -> ClusterSecret.parseSecret(text).deriveSecret(label))
            .distinct()
            .toList();

    ClientPasswords passwords = passwordFiles.isEmpty() ? null : new ClientPasswords(passwordFiles);
    checkSecretFiles(settings, passwordFiles.values());
    return new Credentials(secrets, passwords, tls, fingerprints);
  }

  /** Returns a new cluster secret without a password, for nodes that share a process. */
  public static Credentials createRandomCredentials() {
    return new Credentials(
        List.of(new ClusterSecret(SecretFiles.createRandomKey())), null, null, List.of());
  }

  private static void requireSetting(NodeSettings settings, Setting dependent, Setting required) {
    if (settings.findPath(dependent) != null && settings.findPath(required) == null) {
      throw new ConfigException(
          "%s needs %s; %s".formatted(dependent.getName(), required.getName(), REMEDY));
    }
  }

  /** Throws {@link ConfigException} if {@code settings} are unsafe beyond loopback. */
  private static void checkExposure(NodeSettings settings) {
    String context =
        "listen_host is '%s', which is not loopback, and "
            .formatted(settings.getText(Setting.LISTEN_HOST));
    boolean hasTls = !settings.isNone(Setting.TLS_KEY_FILE);
    List<String> reasons = new ArrayList<>();
    if (!(hasTls && settings.getBoolean(Setting.TLS_REQUIRED))
        && !settings.getBoolean(Setting.ALLOW_PLAINTEXT_PASSWORDS)) {
      reasons.add(
          "clients could send passwords unencrypted: %s, or set allow_plaintext_passwords=true"
              .formatted(
                  hasTls ? "remove tls_required=false" : "set tls_ca_file and tls_key_file"));
    }
    if (settings.isNone(Setting.ADMIN_PASSWORD_FILE)
        && !settings.getBoolean(Setting.ALLOW_SHARED_ADMIN_PASSWORD)) {
      reasons.add(
          "the client password would permit FORCERECOVERY and every other command: set admin_password_file, or set allow_shared_admin_password=true");
    }
    if (!reasons.isEmpty()) {
      throw new ConfigException(context + String.join("; and ", reasons));
    }
  }

  /** Refuses two equal secrets, and warns of one that every user can read. */
  private static void checkSecretFiles(NodeSettings settings, Collection<Path> passwordFiles)
      throws IOException {
    List<Path> files = new ArrayList<>(passwordFiles);
    Stream.of(Setting.CLUSTER_SECRET_FILE, Setting.TLS_KEY_FILE)
        .filter(setting -> !settings.isNone(setting))
        .map(settings::getPath)
        .forEach(files::add);
    Map<String, Path> filesByContent = new HashMap<>();
    for (Path file : files) {
      Path duplicate = filesByContent.put(ConfigText.readText(file).strip(), file);
      if (duplicate != null) {
        throw new ConfigException(
            "%s and %s have the same content, so each would grant the access of both; %s"
                .formatted(duplicate, file, REMEDY));
      }
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        LOG.warn("every user can read {}; restrict it with chmod 600", file);
      }
    }
  }
}
