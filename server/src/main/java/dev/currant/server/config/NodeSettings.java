package dev.currant.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values of a node's settings, each valid by itself; {@link NodeConfig} checks them against the
 * topology. The file form has one {@code name=value} per line, and {@code #} starts a comment line.
 * Immutable. Invalid input causes a {@link ConfigException}.
 */
public final class NodeSettings {
  /** The rest of such a variable's name is the name of a setting. */
  private static final String VARIABLE_PREFIX = "CURRANT_SET_";

  private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"'#]|\\s#");

  private final Map<Setting, String> values;
  private final Path baseDirectory;

  private NodeSettings(Map<Setting, String> values, Path baseDirectory) {
    for (Setting setting : Setting.values()) {
      if (setting.getDefaultValue() == null && !values.containsKey(setting)) {
        throw new ConfigException(
            "%s is missing; it must be %s"
                .formatted(setting.getName(), setting.describeValidValues()));
      }
    }
    this.values = values;
    this.baseDirectory = baseDirectory;
  }

  /** Validates values by setting name. Relative paths start at the working directory. */
  public static NodeSettings parseSettings(Map<String, String> valuesByName) {
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    valuesByName.forEach((name, value) -> putValue(values, name, value));
    return new NodeSettings(values, Path.of(""));
  }

  /** Reads a settings file. Relative paths start at the file's directory. */
  public static NodeSettings readSettings(Path file) {
    return readSettings(file, Map.of());
  }

  /**
   * Reads a settings file, if there is one, and the {@code CURRANT_SET_NAME} variables, which
   * override it. Without a file, relative paths start at the working directory.
   */
  public static NodeSettings readSettings(@Nullable Path file, Map<String, String> environment) {
    Map<Setting, String> values = file == null ? new EnumMap<>(Setting.class) : readValues(file);
    values.putAll(parseEnvironment(environment));
    return new NodeSettings(
        values, file == null ? Path.of("") : file.toAbsolutePath().resolveSibling(""));
  }

  private static Map<Setting, String> parseEnvironment(Map<String, String> environment) {
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    environment.forEach(
        (name, value) -> {
          try {
            if (name.startsWith(VARIABLE_PREFIX)) {
              putValue(values, name.substring(VARIABLE_PREFIX.length()), value);
            }
          } catch (ConfigException exception) {
            throw new ConfigException(
                "environment variable %s: %s".formatted(name, exception.getMessage()), exception);
          }
        });
    return values;
  }

  private static Map<Setting, String> readValues(Path file) {
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    List<String> lines = ConfigText.readNormalizedText(file).lines().map(String::strip).toList();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      try {
        parseLine(values, lines.get(lineIndex));
      } catch (ConfigException exception) {
        throw new ConfigException(
            "%s line %d: %s".formatted(file, lineIndex + 1, exception.getMessage()), exception);
      }
    }
    return values;
  }

  /** Returns a copy in which {@code setting} has {@code value}. */
  public NodeSettings withValue(Setting setting, String value) {
    Map<Setting, String> changed = new EnumMap<>(values);
    changed.remove(setting);
    putValue(changed, setting.getName(), value);
    return new NodeSettings(changed, baseDirectory);
  }

  /** Writes the settings that were given explicitly. */
  public void writeSettings(Path file) throws IOException {
    String text =
        values.entrySet().stream()
            .map(entry -> entry.getKey().getName() + "=" + entry.getValue() + "\n")
            .collect(Collectors.joining());
    DurableFiles.writeFileAtomically(file.toAbsolutePath(), text.getBytes(UTF_8));
  }

  /** Returns the given value or the default. */
  public String getText(Setting setting) {
    String text = values.getOrDefault(setting, setting.getDefaultValue());
    if (text == null) {
      throw new IllegalStateException("required setting " + setting.getName() + " has no value");
    }
    return text;
  }

  public Path getPath(Setting setting) {
    try {
      return baseDirectory.resolve(getText(setting));
    } catch (InvalidPathException exception) {
      throw new ConfigException(
          "%s is not a path: %s".formatted(setting.getName(), exception.getMessage()), exception);
    }
  }

  /** Returns null if the value is {@code none}. */
  public @Nullable Path findPath(Setting setting) {
    return isNone(setting) ? null : getPath(setting);
  }

  public boolean isNone(Setting setting) {
    return getText(setting).equalsIgnoreCase(ValueType.NONE);
  }

  public boolean getBoolean(Setting setting) {
    return Boolean.parseBoolean(getText(setting));
  }

  public int getInteger(Setting setting) {
    return Integer.parseInt(getText(setting));
  }

  /** Returns {@code autoValue} if the value is {@code auto}. */
  public int getInteger(Setting setting, int autoValue) {
    return isAuto(setting) ? autoValue : getInteger(setting);
  }

  public boolean isAuto(Setting setting) {
    return getText(setting).equalsIgnoreCase(ValueType.AUTO);
  }

  /** Converts a setting that is given in milliseconds. */
  public long getNanos(Setting setting) {
    return new BigDecimal(getText(setting)).movePointRight(6).longValue();
  }

  private static void parseLine(Map<Setting, String> values, String line) {
    if (line.isEmpty() || line.startsWith("#")) {
      return;
    }
    int separatorIndex = line.indexOf('=');
    if (separatorIndex < 0) {
      throw new ConfigException("'%.80s' must have the form name=value".formatted(line));
    }
    putValue(values, line.substring(0, separatorIndex), line.substring(separatorIndex + 1));
  }

  private static void putValue(Map<Setting, String> values, String name, String value) {
    Setting setting = Setting.parseName(name.strip());
    if (value.lines().count() > 1) {
      throw new ConfigException(setting.getName() + " contains a line break");
    }
    if (QUOTE_OR_COMMENT.matcher(value.strip()).find()) {
      throw new ConfigException(
          "%s is '%s'; a value takes no quotes, and a comment needs a line of its own"
              .formatted(setting.getName(), value.strip()));
    }
    setting.validateValue(value.strip());
    if (values.put(setting, value.strip()) != null) {
      throw new ConfigException(setting.getName() + " is set twice");
    }
  }
}
