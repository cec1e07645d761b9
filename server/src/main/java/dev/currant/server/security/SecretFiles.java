package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import dev.currant.server.config.Setting;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Creates and reads the files of a cluster's secrets. No error message quotes their content. */
public final class SecretFiles {
  public static final String CLUSTER_SECRET_FILE_NAME = "cluster.secret";
  public static final String CLIENT_PASSWORD_FILE_NAME = "client.password";

  public static final String ADMIN_PASSWORD_FILE_NAME = "admin.password";
  public static final String CA_FILE_NAME = "ca.crt";
  public static final String USERS_FILE_NAME = "users.conf";
  private static final String READ_ONLY_PASSWORD_FILE_NAME = "read-only.password";
  static final String CA_KEY_FILE_NAME = "ca.key";

  private static final int MIN_PASSWORD_BYTES = 16;
  private static final int MAX_PASSWORD_BYTES = 512;

  private SecretFiles() {}

  /** Returns the names of the files of {@link #createClusterSecrets}, by the setting for each. */
  public static Map<Setting, String> getFileNames(boolean withTls) {
    Map<Setting, String> names = new EnumMap<>(Setting.class);
    names.put(Setting.CLUSTER_SECRET_FILE, CLUSTER_SECRET_FILE_NAME);
    names.put(Setting.CLIENT_PASSWORD_FILE, CLIENT_PASSWORD_FILE_NAME);
    names.put(Setting.READ_ONLY_PASSWORD_FILE, READ_ONLY_PASSWORD_FILE_NAME);
    names.put(Setting.ADMIN_PASSWORD_FILE, ADMIN_PASSWORD_FILE_NAME);
    names.put(Setting.USERS_FILE, USERS_FILE_NAME);
    if (withTls) {
      names.put(Setting.TLS_CA_FILE, CA_FILE_NAME);
      names.put(Setting.TLS_KEY_FILE, CA_KEY_FILE_NAME);
    }
    return names;
  }

  /** Creates those of a cluster's secret files that are missing, and returns them. */
  public static List<Path> createClusterSecrets(Path directory, boolean withTls)
      throws IOException {
    Files.createDirectories(directory);
    List<Path> createdFiles = new ArrayList<>();
    if (withTls) {
      createdFiles.addAll(createAuthorityFiles(directory));
    }
    Path usersFile = directory.resolve(USERS_FILE_NAME);
    if (!Files.exists(usersFile)) {
      writePrivateFile(usersFile, UsersFile.TEMPLATE);
      createdFiles.add(usersFile);
    }
    List<Path> files = new ArrayList<>();
    getFileNames(false).values().forEach(name -> files.add(directory.resolve(name)));
    UsersFile.readUsers(usersFile)
        .forEach(user -> files.add(UsersFile.getPasswordFile(usersFile, user.name())));
    for (Path file : files) {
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
    writePrivateFile(file, createRandomText());
    return true;
  }

  /** Returns the file's only line, without surrounding white space. */
  public static String readPassword(Path file) {
    return validatePassword(file, ConfigText.readText(file).strip());
  }

  static String validatePassword(Path file, String password) {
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

  static String validateClusterSecret(Path file, String text) {
    if (text.length() != 2 * ClusterSecret.KEY_BYTES
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new ConfigException(
          file + " must contain 64 hexadecimal digits; 'currant cluster secrets' creates one");
    }
    return text;
  }

  static String createRandomText() {
    return HexFormat.of().formatHex(createRandomKey()) + "\n";
  }

  /** Replaces {@code file} atomically, with the owner, group and mode of {@code templateFile}. */
  static void replaceFile(Path file, String text, Path templateFile) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    PosixFileAttributes template = Files.readAttributes(templateFile, PosixFileAttributes.class);
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    writePrivateFile(temporaryFile, text);
    PosixFileAttributeView view =
        Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
    view.setOwner(template.owner());
    view.setGroup(template.group());
    view.setPermissions(template.permissions());
    DurableFiles.renameFile(temporaryFile, target);
  }

  static byte[] createRandomKey() {
    byte[] key = new byte[ClusterSecret.KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return key;
  }

  private static List<Path> createAuthorityFiles(Path directory) throws IOException {
    Path certificateFile = directory.resolve(CA_FILE_NAME);
    Path keyFile = directory.resolve(CA_KEY_FILE_NAME);
    if (Files.exists(certificateFile) != Files.exists(keyFile)) {
      throw new ConfigException(
          "only one of %s and %s exists; restore the other, or delete it to create a new CA"
              .formatted(certificateFile, keyFile));
    }
    if (Files.exists(keyFile)) {
      return List.of();
    }
    TlsIdentity authority = CertificateAuthority.createAuthority();
    writePrivateFile(keyFile, authority.encodeKey());
    Files.writeString(
        certificateFile,
        authority.encodeChain(),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);

    return List.of(certificateFile, keyFile);
  }

  private static void writePrivateFile(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
