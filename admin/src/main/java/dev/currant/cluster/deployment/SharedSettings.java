package dev.currant.cluster.deployment;

import dev.currant.server.config.Setting;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Server settings that a user gives for all nodes of a cluster. */
public final class SharedSettings {
  private static final Set<Setting> PER_NODE_SETTINGS =
      Set.of(Setting.NODE_ID, Setting.TOPOLOGY_FILE, Setting.DATA_DIRECTORY);

  private SharedSettings() {}

  /** Validates each value, and returns an immutable copy with the names in their canonical form. */
  public static Map<String, String> normalizeSettings(Map<String, String> valuesByName) {
    Map<String, String> normalized = new HashMap<>();
    valuesByName.forEach(
        (name, value) -> {
          Setting setting = Setting.parseName(name.strip());
          if (PER_NODE_SETTINGS.contains(setting)) {
            throw new IllegalArgumentException(
                setting.getName() + " cannot be set: it is assigned to each node");
          }
          setting.validateValue(value.strip());
          normalized.put(setting.getName(), value.strip());
        });
    return Map.copyOf(normalized);
  }

  /** Adds {@code offset} to {@code metrics_port}, so that the nodes of one host differ in it. */
  public static void shiftMetricsPort(Map<String, String> values, int offset) {
    values.computeIfPresent(
        Setting.METRICS_PORT.getName(),
        (_, port) -> port.matches("\\d+") ? Long.toString(Long.parseLong(port) + offset) : port);
  }

  /** Adds the settings that are assigned to each node. */
  public static void putNodeSettings(
      Map<String, String> values, String nodeId, Path topologyFile, Path dataDirectory) {
    values.put(Setting.NODE_ID.getName(), nodeId);
    values.put(Setting.TOPOLOGY_FILE.getName(), topologyFile.toString());
    values.put(Setting.DATA_DIRECTORY.getName(), dataDirectory.toString());
  }
}
