package dev.currant.bench.scenario;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The fields of one YAML mapping. Names and words are case-insensitive. Every error is an {@link
 * IllegalArgumentException} that names the field by its path.
 */
final class Fields {
  private final String path;
  private final Map<String, JsonNode> values = new LinkedHashMap<>();
  private final Set<String> knownNames = new TreeSet<>();

  /** Wraps {@code node}; null stands for an empty mapping. */
  Fields(String path, @Nullable JsonNode node) {
    this.path = path;
    if (node == null || node.isNull() || node.isMissingNode()) {
      return;
    }
    if (!node.isObject()) {
      throw new IllegalArgumentException(
          "%s is %.60s; it must be a mapping of 'name: value' lines"
              .formatted(path.isEmpty() ? "the scenario" : path, node));
    }
    for (Map.Entry<String, JsonNode> entry : node.properties()) {
      String name = normalizeWord(entry.getKey());
      if (values.put(name, entry.getValue()) != null) {
        throw createError(name, "appears twice");
      }
    }
  }

  static String formatWord(Enum<?> constant) {
    return normalizeWord(constant.name());
  }

  boolean hasField(String name) {
    knownNames.add(name);
    return values.containsKey(name);
  }

  void requireField(String name) {
    if (!hasField(name)) {
      throw createError(name, "is required");
    }
  }

  double getNumber(String name, double defaultValue, double minimum, double maximum) {
    JsonNode node = findNode(name);
    return node == null ? defaultValue : parseNumber(name, node, minimum, maximum);
  }

  int getInteger(String name, int defaultValue, int minimum, int maximum) {
    double value = getNumber(name, defaultValue, minimum, maximum);
    if (value != Math.rint(value)) {
      throw createError(name, "is " + value + "; it must be a whole number");
    }
    return (int) value;
  }

  boolean getBoolean(String name, boolean defaultValue) {
    String word = normalizeWord(getText(name, String.valueOf(defaultValue)));
    return parseWord(name, word, List.of("false", "true")) == 1;
  }

  String getText(String name, String defaultValue) {
    JsonNode node = findNode(name);
    return node == null ? defaultValue : parseText(name, node);
  }

  /** Returns the index in {@code words} of a required field's value. */
  int getWordIndex(String name, List<String> words) {
    requireField(name);
    return parseWord(name, getText(name, ""), words);
  }

  <E extends Enum<E>> E getOptionalConstant(String name, E defaultValue) {
    return hasField(name)
        ? getConstant(name, List.of(defaultValue.getDeclaringClass().getEnumConstants()))
        : defaultValue;
  }

  <E extends Enum<E>> E getConstant(String name, List<E> constants) {
    return constants.get(getWordIndex(name, constants.stream().map(Fields::formatWord).toList()));
  }

  /**
   * Returns the indexes in {@code words} of a list's values; all indexes if the field is absent.
   */
  List<Integer> getWordIndexes(String name, List<String> words) {
    if (!hasField(name)) {
      return IntStream.range(0, words.size()).boxed().toList();
    }
    return getElements(name).stream()
        .map(node -> parseWord(name, parseText(name, node), words))
        .distinct()
        .toList();
  }

  List<Double> getNumbers(String name, List<Double> defaultValues, double minimum, double maximum) {
    if (!hasField(name)) {
      return defaultValues;
    }
    return getElements(name).stream()
        .map(node -> parseNumber(name, node, minimum, maximum))
        .toList();
  }

  Fields getMapping(String name) {
    return new Fields(getPath(name), findNode(name));
  }

  List<Fields> getMappings(String name) {
    List<Fields> mappings = new ArrayList<>();
    for (JsonNode node : hasField(name) ? getElements(name) : List.<JsonNode>of()) {
      mappings.add(new Fields(getPath(name) + "[" + mappings.size() + "]", node));
    }
    return mappings;
  }

  Map<String, String> getAllTexts() {
    Map<String, String> texts = new TreeMap<>();
    values.forEach((name, node) -> texts.put(name, parseText(name, node)));
    return texts;
  }

  /** Replaces or adds a field, for an override from the command line. */
  void setField(String name, JsonNode node) {
    values.put(normalizeWord(name), node);
  }

  /** Fails if the mapping has a field that no getter has asked for. */
  void rejectUnknownFields() {
    for (String name : values.keySet()) {
      if (!knownNames.contains(name)) {
        throw createError(name, "is not a known field; the fields here are " + knownNames);
      }
    }
  }

  IllegalArgumentException createError(String name, String problem) {
    return new IllegalArgumentException(getPath(name) + " " + problem);
  }

  private String getPath(String name) {
    String printableName = name.replaceAll("\\p{Cntrl}", "?");
    return path.isEmpty() ? printableName : path + "." + printableName;
  }

  private @Nullable JsonNode findNode(String name) {
    knownNames.add(name);
    return values.get(name);
  }

  /** A single value counts as a list of one. */
  private List<JsonNode> getElements(String name) {
    JsonNode node = Objects.requireNonNull(findNode(name));
    if (node.isNull() || (node.isArray() && node.isEmpty())) {
      throw createError(name, "is empty; give it a value or remove it");
    }
    return node.isArray() ? node.valueStream().toList() : List.of(node);
  }

  private String parseText(String name, JsonNode node) {
    if (!node.isValueNode() || node.isNull()) {
      throw createError(name, "is %.60s; it must be a single value".formatted(node));
    }
    return node.asString().strip();
  }

  private int parseWord(String name, String word, List<String> words) {
    for (int index = 0; index < words.size(); index++) {
      if (words.get(index).equalsIgnoreCase(word)) {
        return index;
      }
    }
    throw createError(
        name,
        "is '%.60s'; it must be one of %s".formatted(word.replaceAll("\\p{Cntrl}", "?"), words));
  }

  private double parseNumber(String name, JsonNode node, double minimum, double maximum) {
    String text = parseText(name, node).replace("_", "");
    double value =
        text.matches("-?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?")
            ? Double.parseDouble(text)
            : Double.NaN;
    if (!(value >= minimum && value <= maximum)) {
      throw createError(
          name,
          "is %.60s; it must be a number from %s to %s"
              .formatted(node, formatNumber(minimum), formatNumber(maximum)));
    }
    return value;
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static String normalizeWord(String word) {
    return word.strip().toLowerCase(Locale.ROOT);
  }
}
