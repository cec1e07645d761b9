package dev.currant.server.config;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads JSON values strictly, and throws a {@link ConfigException} that names a wrong one. */
final class JsonFields {
  private JsonFields() {}

  static @Nullable JsonNode removeField(JsonNode json, String name) {
    return json instanceof ObjectNode object ? object.remove(name) : null;
  }

  static int removeOptionalInteger(JsonNode json, String name) {
    JsonNode value = removeField(json, name);
    return value == null ? 0 : parseInteger(value, name);
  }

  static <T> List<T> parseList(JsonNode json, String name, Function<JsonNode, T> parser) {
    requireType(json.isArray(), json, name, "an array");
    return json.valueStream().map(parser).toList();
  }

  static String parseString(JsonNode json, String name) {
    requireType(json.isString(), json, name, "a string");
    return json.stringValue();
  }

  static int parseInteger(JsonNode json, String name) {
    requireType(json.isInt(), json, name, "a 32-bit integer");
    return json.intValue();
  }

  static long parseLong(JsonNode json, String name) {
    requireType(json.isInt() || json.isLong(), json, name, "a 64-bit integer");
    return json.longValue();
  }

  static void requireFields(JsonNode json, String name, String... fieldNames) {
    requireType(json.isObject(), json, name, "an object");
    List<String> validNames = List.of(fieldNames);
    for (String fieldName : json.propertyNames()) {
      if (!validNames.contains(fieldName)) {
        throw new ConfigException(
            "%s has the unknown field '%s'; its fields are %s"
                .formatted(name, fieldName, validNames));
      }
    }
    for (String fieldName : validNames) {
      if (!json.has(fieldName)) {
        throw new ConfigException("%s lacks the field '%s'".formatted(name, fieldName));
      }
    }
  }

  static void requireType(boolean matches, JsonNode json, String name, String type) {
    if (!matches) {
      String text = json.isMissingNode() ? "empty" : json.toString();
      throw new ConfigException("%s is %.80s; it must be %s".formatted(name, text, type));
    }
  }
}
