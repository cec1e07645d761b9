package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Creates and reads the files of a cluster's secrets. No error message quotes their content. */
public final class SecretFiles {
  public static final String CLUSTER_SECRET_FILE_NAME = "cluster.secret";
  public static final String CLIENT_PASSWORD_FILE_NAME = "client.password";

  private static final int MIN_PASSWORD_BYTES = 16;
  private static final int MAX_PASSWORD_BYTES = 512;

  private SecretFiles() {}

  /** Creates those of a cluster's two secret files that are missing, and returns them. */
  public static List<Path> createClusterSecrets(Path directory) throws IOException {
    List<Path> createdFiles = new ArrayList<>();
    for (String name : List.of(CLUSTER_SECRET_FILE_NAME, CLIENT_PASSWORD_FILE_NAME)) {
      Path file = Files.createDirectories(directory).resolve(name);
      if (createSecretFile(file)) {
        createdFiles.add(file);
      }
    }
    return createdFiles;
  }

  /**
   * Writes 64 random hexadecimal digits to a new file that only its owner can read.
   *
   * @return false if {@code file} exists; it is then unchanged
   */
  public static boolean createSecretFile(Path file) throws IOException {
    if (Files.exists(file)) {
      return false;
    }
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      String text = HexFormat.of().formatHex(createRandomKey()) + "\n";
      channel.write(ByteBuffer.wrap(text.getBytes(UTF_8)));
      channel.force(true);
    }
    return true;
  }

  /** Returns the file's only line, without surrounding white space. */
  public static String readPassword(Path file) {
    String password = ConfigText.readText(file).strip();
    int length = password.getBytes(UTF_8).length;
    if (password.lines().count() != 1
        || length < MIN_PASSWORD_BYTES
        || length > MAX_PASSWORD_BYTES) {
      throw new ConfigException(
          "%s must contain one line, a password of %d to %d bytes"
              .formatted(file, MIN_PASSWORD_BYTES, MAX_PASSWORD_BYTES));
    }
    return password;
  }

  static ClusterSecret readClusterSecret(Path file) {
    String text = ConfigText.readText(file).strip();
    if (text.length() != 2 * ClusterSecret.KEY_BYTES
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new ConfigException(
          file + " must contain 64 hexadecimal digits; 'currant cluster secrets' creates one");
    }
    return new ClusterSecret(HexFormat.of().parseHex(text));
  }

  static byte[] createRandomKey() {
    byte[] key = new byte[ClusterSecret.KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return key;
  }
}
