package dev.currant.cli;

import dev.currant.server.security.SecretFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Finds the client password. No option takes the password itself: process lists show options. */
final class PasswordOption {
  private static final String ENVIRONMENT_VARIABLE = "CURRANT_PASSWORD";

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The client password of the cluster in --topology. Default: the environment variable "
              + ENVIRONMENT_VARIABLE
              + ", else "
              + SecretFiles.CLIENT_PASSWORD_FILE_NAME
              + " beside the topology file, else none.")
  private @Nullable Path passwordFile;

  /** Returns null if no source has a password. */
  @Nullable String findPassword(@Nullable Path topologyFile) {
    if (passwordFile != null) {
      return SecretFiles.readPassword(passwordFile);
    }
    String variable = System.getenv(ENVIRONMENT_VARIABLE);
    if (variable != null && !variable.isBlank()) {
      return variable.strip();
    }
    Path sibling =
        topologyFile == null
            ? null
            : topologyFile.resolveSibling(SecretFiles.CLIENT_PASSWORD_FILE_NAME);
    return sibling != null && Files.exists(sibling) ? SecretFiles.readPassword(sibling) : null;
  }
}
