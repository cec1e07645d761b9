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
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's secrets.
 *
 * @param clusterSecret null if traffic among nodes is neither authenticated nor encrypted
 * @param clientPasswords null if clients need no {@code AUTH}
 * @param clientTls null if clients cannot use TLS
 */
public record Credentials(
    @Nullable ClusterSecret clusterSecret,
    @Nullable ClientPasswords clientPasswords,
    @Nullable ClientTls clientTls) {
  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
  private static final String REMEDY =
      "run 'currant cluster secrets --output-dir D' once, and give every node the same files";
  private static final List<Setting> SECRET_SETTINGS =
      List.of(
          Setting.CLUSTER_SECRET_FILE,
          Setting.CLIENT_PASSWORD_FILE,
          Setting.READ_ONLY_PASSWORD_FILE,
          Setting.ADMIN_PASSWORD_FILE,
          Setting.TLS_KEY_FILE);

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
    ClientTls tls = ClientTls.readTls(config);
    if (secretFile == null) {
      return new Credentials(null, null, null);
    }
    ClusterSecret secret = SecretFiles.readClusterSecret(secretFile);
    ClientPasswords passwords = readPasswords(settings);
    checkSecretFiles(settings);
    if (!isLoopback && tls == null) {
      LOG.warn("clients' passwords and data are not encrypted; set tls_ca_file and tls_key_file");
    }
    if (!isLoopback && settings.findPath(Setting.ADMIN_PASSWORD_FILE) == null) {
      LOG.warn(
          "the client password also grants FORCERECOVERY and MERGETOPOLOGY; set admin_password_file");
    }
    return new Credentials(
        secret.deriveSecret("currant 1 cluster " + config.getTopology().clusterId()),
        passwords,
        tls);
  }

  /** Returns a new cluster secret without a password, for nodes that share a process. */
  public static Credentials createRandomCredentials() {
    return new Credentials(new ClusterSecret(SecretFiles.createRandomKey()), null, null);
  }

  private static void requireSetting(NodeSettings settings, Setting dependent, Setting required) {
    if (settings.findPath(dependent) != null && settings.findPath(required) == null) {
      throw new ConfigException(
          "%s needs %s; %s".formatted(dependent.getName(), required.getName(), REMEDY));
    }
  }

  private static @Nullable ClientPasswords readPasswords(NodeSettings settings) {
    boolean hasAdminPassword = settings.findPath(Setting.ADMIN_PASSWORD_FILE) != null;
    Map<Role, String> passwordsByRole = new EnumMap<>(Role.class);
    Map.of(
            Setting.READ_ONLY_PASSWORD_FILE, Role.READ_ONLY,
            Setting.CLIENT_PASSWORD_FILE, hasAdminPassword ? Role.READ_WRITE : Role.ADMIN,
            Setting.ADMIN_PASSWORD_FILE, Role.ADMIN)
        .forEach(
            (setting, role) -> {
              Path file = settings.findPath(setting);
              if (file != null) {
                passwordsByRole.put(role, SecretFiles.readPassword(file));
              }
            });
    return passwordsByRole.isEmpty() ? null : new ClientPasswords(passwordsByRole);
  }

  /** Refuses two equal secrets, and warns of one that every user can read. */
  private static void checkSecretFiles(NodeSettings settings) throws IOException {
    Map<String, Setting> settingsByContent = new HashMap<>();
    for (Setting setting : SECRET_SETTINGS) {
      Path file = settings.findPath(setting);
      if (file == null) {
        continue;
      }
      Setting duplicate = settingsByContent.put(ConfigText.readText(file).strip(), setting);
      if (duplicate != null) {
        throw new ConfigException(
            "%s and %s have the same content, so each would grant the access of both; %s"
                .formatted(duplicate.getName(), setting.getName(), REMEDY));
      }
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        LOG.warn("every user can read {}; restrict it with chmod 600", file);
      }
    }
  }
}
