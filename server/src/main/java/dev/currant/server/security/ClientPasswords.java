package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The users and passwords of {@code AUTH}. Immutable. */
public final class ClientPasswords {
  private final Map<String, User> usersByPasswordDigest = new HashMap<>();

  ClientPasswords(Map<User, Path> filesByUser) {
    filesByUser.forEach(
        (user, file) ->
            usersByPasswordDigest.put(
                computeDigest(SecretFiles.readPassword(file).getBytes(UTF_8)), user));
  }

  /** Returns the password file of each user that {@code settings} define. */
  static Map<User, Path> listPasswordFiles(NodeSettings settings) {
    boolean hasAdminPassword = !settings.isNone(Setting.ADMIN_PASSWORD_FILE);
    Map<User, Path> filesByUser = new LinkedHashMap<>();
    BiConsumer<Setting, Role> addDefaultUser =
        (setting, role) -> {
          if (!settings.isNone(setting)) {
            filesByUser.put(User.createDefaultUser(role), settings.getPath(setting));
          }
        };
    addDefaultUser.accept(
        Setting.CLIENT_PASSWORD_FILE, hasAdminPassword ? Role.READ_WRITE : Role.ADMIN);
    addDefaultUser.accept(Setting.READ_ONLY_PASSWORD_FILE, Role.READ_ONLY);
    addDefaultUser.accept(Setting.ADMIN_PASSWORD_FILE, Role.ADMIN);
    Path usersFile = settings.findPath(Setting.USERS_FILE);
    if (usersFile != null) {
      UsersFile.readUsers(usersFile)
          .forEach(
              user -> filesByUser.put(user, UsersFile.getPasswordFile(usersFile, user.name())));
    }
    return filesByUser;
  }

  /**
   * Returns null for a wrong name or password. Only digests are compared, so the duration reveals
   * nothing of a password.
   */
  public @Nullable User findUser(String name, byte[] password) {
    User user = usersByPasswordDigest.get(computeDigest(password));
    return user != null && user.name().equals(name) ? user : null;
  }

  private static String computeDigest(byte[] password) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(password));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK does not provide SHA-256", exception);
    }
  }
}
