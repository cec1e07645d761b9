package dev.currant.bench.scenario;

import dev.currant.cluster.json.Json;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Values from the command line that replace those of a scenario file. */
public final class Overrides {
  /** The mapping that an override applies to. */
  public enum Section {
    TOP_LEVEL,
    CLUSTER,
    SETTINGS,
    CATALOG,
    /** The first traffic entry. */
    MAIN_TRAFFIC,
    LIMITS
  }

  private final Map<Section, Map<String, Object>> values = new EnumMap<>(Section.class);

  /** Overrides one field, unless {@code value} is null. */
  public Overrides setField(Section section, String name, @Nullable Object value) {
    if (value != null) {
      values.computeIfAbsent(section, _ -> new LinkedHashMap<>()).put(name, value);
    }
    return this;
  }

  Fields applyOverrides(Section section, Fields fields) {
    values
        .getOrDefault(section, Map.of())
        .forEach((name, value) -> fields.setField(name, Json.MAPPER.valueToTree(value)));
    return fields;
  }
}
