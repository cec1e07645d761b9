package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Converts JSON objects to rows. Not thread-safe. */
final class JsonRowParser {
  private static final int MAX_REPORTED_FIELD_COUNT = 20;

  private final JsonFactory factory = new JsonFactory();
  private final ReadOptions options;
  private final InputListener listener;
  private final Set<String> reportedFieldNames = new HashSet<>();
  private final ByteArrayOutputStream jsonBytes = new ByteArrayOutputStream();

  private final @Nullable UnmarkedHashParser hashParser;
  private long currentLineNumber;

  /** {@code hasExportLayout} tells whether the current object is laid out as an export's line. */
  JsonRowParser(ReadOptions options, InputListener listener, BooleanSupplier hasExportLayout) {
    this.hashParser =
        options.keysOnly()
            ? null
            : new UnmarkedHashParser(
                hasExportLayout, message -> listener.reportWarning(currentLineNumber, message));
    this.options = options;
    this.listener = listener;
  }

  /** Reads the object at whose start {@code parser} is. */
  Row parseObject(JsonParser parser, long lineNumber) throws BadRowException {
    currentLineNumber = lineNumber;
    return options.keyColumn() == null
        ? parseKeyAndValue(parser, lineNumber)
        : parseKeyAndObject(parser);
  }

  private Row parseKeyAndValue(JsonParser parser, long lineNumber) throws BadRowException {
    byte[] key = null;
    byte[] value = null;
    String encoding = "";
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (Cells.matchesName(name, Cells.KEY_FIELD)) {
        key = readKey(parser, key);
      } else if (Cells.matchesName(name, Cells.VALUE_FIELD) && !options.keysOnly()) {
        value = readField(parser, Cells.VALUE_FIELD, value);
      } else if (Cells.matchesName(name, Cells.ENCODING_FIELD) && token.isScalarValue()) {
        encoding = token == JsonToken.VALUE_NULL ? "" : parser.getString();
      } else {
        checkDeletedField(name, token);
        parser.skipChildren();
        if (!options.keysOnly()
            && reportedFieldNames.size() < MAX_REPORTED_FIELD_COUNT
            && reportedFieldNames.add(name)) {
          listener.reportWarning(
              lineNumber,
              "the field "
                  + Cells.quoteText(name)
                  + " is not imported; --key-column keeps every field");
        }
      }
    }
    return Cells.createRow(
        requireField(key, Cells.KEY_FIELD),
        options.keysOnly() ? Cells.EMPTY_VALUE : requireField(value, Cells.VALUE_FIELD),
        encoding,
        hashParser);
  }

  private Row parseKeyAndObject(JsonParser parser) throws BadRowException {
    byte[] key = null;
    boolean encoded = false;
    jsonBytes.reset();
    try (JsonGenerator generator = factory.createGenerator(ObjectWriteContext.empty(), jsonBytes)) {
      generator.writeStartObject();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        JsonToken token = parser.nextToken();
        if (Cells.matchesName(name, options.getKeyFieldName())) {
          key = readKey(parser, key);
        } else {
          checkDeletedField(name, token);
          encoded |=
              token == JsonToken.VALUE_STRING
                  && Cells.matchesName(name, Cells.ENCODING_FIELD)
                  && Cells.isBase64Encoding(parser.getString());
          generator.writeName(name);
          copyValue(parser, generator);
        }
      }
      generator.writeEndObject();
    }
    return Cells.createRow(
        requireField(key, options.getKeyFieldName()),
        options.keysOnly() ? Cells.EMPTY_VALUE : jsonBytes.toByteArray(),
        encoded ? Cells.BASE64_ENCODING : "",
        hashParser);
  }

  private void checkDeletedField(String name, JsonToken token) throws BadRowException {
    if (token == JsonToken.VALUE_FALSE
        && options.checksDeletedField()
        && Cells.matchesName(name, Cells.DELETED_FIELD)) {
      throw new BadRowException(Cells.NOT_DELETED_CAUSE);
    }
  }

  private byte[] readKey(JsonParser parser, byte @Nullable [] earlierKey) throws BadRowException {
    if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.currentToken().isNumeric()) {
      throw new BadRowException("the key must be a string or a number");
    }
    return readField(parser, options.getKeyFieldName(), earlierKey);
  }

  /** Returns the text of a string, and the JSON form of anything else. */
  private byte[] readField(JsonParser parser, String name, byte @Nullable [] earlierValue)
      throws BadRowException {
    if (earlierValue != null || parser.hasToken(JsonToken.VALUE_NULL)) {
      throw new BadRowException(
          "the field "
              + Cells.quoteText(name)
              + (earlierValue != null ? " occurs twice" : " is null"));
    }
    if (parser.currentToken().isScalarValue()) {
      String text = parser.getString();
      byte[] bytes = text.getBytes(UTF_8);
      // getBytes replaces an unpaired surrogate with '?'.
      if (!new String(bytes, UTF_8).equals(text)) {
        throw new BadRowException(
            "the field " + Cells.quoteText(name) + " has an unpaired surrogate");
      }
      return bytes;
    }
    jsonBytes.reset();
    try (JsonGenerator generator = factory.createGenerator(ObjectWriteContext.empty(), jsonBytes)) {
      copyValue(parser, generator);
    }
    return jsonBytes.toByteArray();
  }

  /** Copies numbers as they are spelled, so that none is rounded. */
  private void copyValue(JsonParser parser, JsonGenerator generator) throws BadRowException {
    int depth = 0;
    do {
      if (jsonBytes.size() > Cells.MAX_RECORD_BYTES) {
        throw new BadRowException("the object exceeds " + Cells.MAX_RECORD_BYTES + " bytes");
      }
      JsonToken token = parser.currentToken();
      depth += (token.isStructStart() ? 1 : 0) - (token.isStructEnd() ? 1 : 0);
      if (token.isNumeric()) {
        generator.writeNumber(parser.getString());
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (depth > 0 && parser.nextToken() != null);
  }

  private static byte[] requireField(byte @Nullable [] bytes, String name) throws BadRowException {
    if (bytes == null) {
      throw new BadRowException("the object has no field " + Cells.quoteText(name));
    }
    return bytes;
  }
}
