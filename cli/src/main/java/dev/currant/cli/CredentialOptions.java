package dev.currant.cli;

import dev.currant.client.TlsTrust;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.server.security.SecretFiles;
import dev.currant.server.security.User;
import dev.currant.server.security.UsersFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Finds a client's credentials. No option takes the password itself: process lists show options.
 */
final class CredentialOptions {
  private static final String ENVIRONMENT_VARIABLE = "CURRANT_PASSWORD";
  private static final String USER_VARIABLE = "CURRANT_USER";

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description =
          "A named user. Default: the environment variable "
              + USER_VARIABLE
              + ", else the default user.")
  private @Nullable String userName;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The password. Default: the environment variable "
              + ENVIRONMENT_VARIABLE
              + ", else the password file beside the topology file, else none.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description =
          "Connects with TLS and trusts these PEM certificates. Default: "
              + SecretFiles.CA_FILE_NAME
              + " beside the topology file, else no TLS.")
  private @Nullable Path caFile;

  @Option(
      names = "--no-tls",
      description =
          "Connects without TLS, and allows sending the password unencrypted beyond loopback.")
  private boolean withoutTls;

  String getUserName() {
    String name = userName != null ? userName : System.getenv(USER_VARIABLE);
    return name == null || name.isBlank() ? User.DEFAULT_NAME : name.strip();
  }

  /** Defaults to the read-write password beside {@code topologyFile}. */
  ClientCredentials findCredentials(@Nullable Path topologyFile) throws IOException {
    return createCredentials(
        topologyFile, findSibling(topologyFile, SecretFiles.CLIENT_PASSWORD_FILE_NAME));
  }

  /** Prefers the admin password beside {@code topologyFile}. */
  ClientCredentials findAdminCredentials(@Nullable Path topologyFile) throws IOException {
    Path adminFile = findSibling(topologyFile, SecretFiles.ADMIN_PASSWORD_FILE_NAME);
    return adminFile == null
        ? findCredentials(topologyFile)
        : createCredentials(topologyFile, adminFile);
  }

  private ClientCredentials createCredentials(
      @Nullable Path topologyFile, @Nullable Path defaultPasswordFile) throws IOException {
    if (withoutTls && caFile != null) {
      throw new IllegalArgumentException("--no-tls excludes --ca-file");
    }
    Path trustedFile =
        withoutTls || caFile != null ? caFile : findSibling(topologyFile, SecretFiles.CA_FILE_NAME);
    String name = getUserName();
    boolean isNamedUser = !name.equals(User.DEFAULT_NAME);
    Supplier<String> passwordSupplier =
        findPassword(
            isNamedUser
                ? findSibling(topologyFile, UsersFile.formatPasswordFileName(name))
                : defaultPasswordFile);
    if (isNamedUser && passwordSupplier == null) {
      throw new IllegalArgumentException(
          "user '%s' needs a password; give --password-file".formatted(name));
    }
    return new ClientCredentials(
        name,
        passwordSupplier,
        trustedFile == null ? null : TlsTrust.readCaFile(trustedFile),
        withoutTls,
        trustedFile);
  }

  private @Nullable Supplier<String> findPassword(@Nullable Path defaultFile) {
    if (passwordFile != null) {
      return followPasswordFile(passwordFile);
    }
    String variable = System.getenv(ENVIRONMENT_VARIABLE);
    if (variable != null && !variable.isBlank()) {
      return variable::strip;
    }
    return defaultFile == null ? null : followPasswordFile(defaultFile);
  }

  /** A long command outlasts a rotation by reading the file again, which a pipe does not allow. */
  private static Supplier<String> followPasswordFile(Path file) {
    String firstPassword = SecretFiles.readPassword(file);
    return Files.isRegularFile(file) ? () -> SecretFiles.readPassword(file) : () -> firstPassword;
  }

  private static @Nullable Path findSibling(@Nullable Path topologyFile, String name) {
    Path sibling = topologyFile == null ? null : topologyFile.resolveSibling(name);
    return sibling != null && Files.exists(sibling) ? sibling : null;
  }
}
