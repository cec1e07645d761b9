package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's secrets.
 *
 * @param clusterSecret null if traffic among nodes is neither authenticated nor encrypted
 * @param clientPassword null if clients need no {@code AUTH}
 */
public record Credentials(
    @Nullable ClusterSecret clusterSecret, @Nullable ClientPassword clientPassword) {
  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
  private static final String REMEDY =
      "run 'currant cluster secrets --output-dir D' once, and give every node the same two files";

  /**
   * Reads the files that the settings name.
   *
   * @throws ConfigException if one is invalid, or if the node would be reachable without them
   */
  public static Credentials readCredentials(NodeConfig config) throws IOException {
    NodeSettings settings = config.getSettings();
    Path secretFile = settings.findPath(Setting.CLUSTER_SECRET_FILE);
    Path passwordFile = settings.findPath(Setting.CLIENT_PASSWORD_FILE);
    if (!config.getClientListenAddress().getAddress().isLoopbackAddress()
        && (secretFile == null || passwordFile == null)) {
      throw new ConfigException(
          ("listen_host is '%s', which is not loopback, so cluster_secret_file and"
                  + " client_password_file must be set; %s")
              .formatted(settings.getText(Setting.LISTEN_HOST), REMEDY));
    }
    if (secretFile == null) {
      if (passwordFile != null) {
        throw new ConfigException(
            "client_password_file needs cluster_secret_file, with which nodes authenticate"
                + " forwarded requests; "
                + REMEDY);
      }
      return new Credentials(null, null);
    }
    ClusterSecret secret = SecretFiles.readClusterSecret(secretFile);
    warnIfWorldReadable(secretFile);
    ClientPassword password = null;
    if (passwordFile != null) {
      password = new ClientPassword(SecretFiles.readPassword(passwordFile));
      warnIfWorldReadable(passwordFile);
      if (Files.mismatch(secretFile, passwordFile) < 0) {
        throw new ConfigException(
            "cluster_secret_file and client_password_file have the same content, so any client"
                + " could act as a node; "
                + REMEDY);
      }
    }
    return new Credentials(
        secret.deriveSecret("currant 1 cluster " + config.getTopology().clusterId()), password);
  }

  /** Returns a new cluster secret without a password, for nodes that share a process. */
  public static Credentials createRandomCredentials() {
    return new Credentials(new ClusterSecret(SecretFiles.createRandomKey()), null);
  }

  private static void warnIfWorldReadable(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      LOG.warn("every user can read {}; restrict it with chmod 600", file);
    }
  }
}
