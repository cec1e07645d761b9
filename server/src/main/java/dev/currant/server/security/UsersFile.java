package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads {@code users_file}, which has a line {@code NAME ROLE [keys=P] [read_keys=P]} per user. */
public final class UsersFile {
  /** The content of a new file. */
  static final String TEMPLATE =
      """
      # One user per line: NAME ROLE [keys=PATTERN]... [read_keys=PATTERN]...
      # The password is in NAME.password; 'currant cluster secrets' creates it. Example:
      # pricing read-write keys=price:* read_keys=stock:*
      """;

  /** The default user, and the names of its password files. */
  private static final List<String> RESERVED_NAMES =
      List.of(User.DEFAULT_NAME, "client", "read-only", "admin");

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** A backslash escapes white space, as it does any character of a pattern. */
  private static final Pattern WORD = Pattern.compile("(?:\\\\.|[^\\h])++");

  private static final int MAX_PATTERN_COUNT = 64;

  private UsersFile() {}

  public static String formatPasswordFileName(String userName) {
    return userName + ".password";
  }

  static Path getPasswordFile(Path usersFile, String userName) {
    return usersFile.resolveSibling(formatPasswordFileName(userName));
  }

  /** Throws {@link ConfigException} for an invalid line. */
  static List<User> readUsers(Path file) {
    Map<String, User> usersByName = new LinkedHashMap<>();
    List<String> lines = ConfigText.readText(file).lines().toList();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      List<String> words =
          WORD.matcher(lines.get(lineIndex)).results().map(MatchResult::group).toList();
      if (words.isEmpty() || words.getFirst().startsWith("#")) {
        continue;
      }
      try {
        if (usersByName.put(words.getFirst(), parseUser(words)) != null) {
          throw new ConfigException("user '%s' is defined twice".formatted(words.getFirst()));
        }
      } catch (ConfigException exception) {
        throw new ConfigException(
            "%s line %d: %s".formatted(file, lineIndex + 1, exception.getMessage()), exception);
      }
    }
    return List.copyOf(usersByName.values());
  }

  private static User parseUser(List<String> words) {
    String name = words.getFirst();
    if (!NAME.matcher(name).matches() || RESERVED_NAMES.contains(name)) {
      throw new ConfigException(
          "the name must have 1 to 64 letters, digits, '.', '_' or '-', start with a letter or a digit, and be none of "
              + RESERVED_NAMES);
    }
    Role role = parseRole(words.size() < 2 ? "" : words.get(1));
    if (words.size() == 2) {
      return new User(name, role, null);
    } else if (role == Role.ADMIN) {
      throw new ConfigException("the role admin covers all keys, so it takes no patterns");
    } else if (words.size() - 2 > MAX_PATTERN_COUNT) {
      throw new ConfigException(
          "user '%s' has %d patterns; the limit is %d"
              .formatted(name, words.size() - 2, MAX_PATTERN_COUNT));
    }
    List<String> patterns = new ArrayList<>();
    List<String> readOnlyPatterns = new ArrayList<>();
    for (int index = 2; index < words.size(); index++) {
      String[] parts = words.get(index).split("=", 2);
      if (parts.length < 2 || !parts[0].matches("(read_)?keys") || !parts[1].matches("[^\"'].*")) {
        // The word is not quoted, since it may be a password.
        throw new ConfigException(
            "word %d must be keys=PATTERN or read_keys=PATTERN, without quotes; a comment needs a line of its own"
                .formatted(index + 1));
      }
      (parts[0].equals("keys") ? patterns : readOnlyPatterns).add(parts[1]);
    }
    return new User(name, role, new KeyPermissions(name, patterns, readOnlyPatterns));
  }

  private static Role parseRole(String text) {
    return Stream.of(Role.READ_ONLY, Role.READ_WRITE, Role.ADMIN)
        .filter(role -> role.getDisplayName().equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "the second word must be a role: read-only, read-write or admin"));
  }
}
