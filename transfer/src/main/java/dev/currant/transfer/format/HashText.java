package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.protocol.HashCodec;
import dev.currant.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.util.SortedMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * A hash in a text file: a JSON object of strings. If its row's encoding has the word {@code
 * base64}, a name or value that starts with {@code base64:} stands for the decoded bytes.
 */
final class HashText {
  /** A hash's field names can be long and many, and are chosen by clients. */
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Cells.MAX_RECORD_BYTES).build())
          .build();

  private HashText() {}

  /** Returns whether {@link #formatHash} encodes a name or value. */
  static boolean usesBase64(byte[] storedValue) {
    return !HashCodec.decodeFields(storedValue).entrySet().stream()
        .allMatch(
            field -> Cells.isPlainText(field.getKey()) && Cells.isPlainText(field.getValue()));
  }

  static byte[] formatHash(byte[] storedValue) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      generator.writeStartObject();
      HashCodec.decodeFields(storedValue)
          .forEach(
              (name, value) ->
                  generator.writeStringProperty(formatBytes(name), formatBytes(value)));
      generator.writeEndObject();
    }
    return text.toByteArray();
  }

  /** Returns the stored form. A number or a boolean is stored as it is spelled. */
  static byte[] parseHash(byte[] text, boolean encoded) throws BadRowException {
    SortedMap<byte[], byte[]> fields = HashCodec.createFieldMap();
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), new String(text, UTF_8))) {
      if (!Cells.isUtf8(text) || parser.nextToken() != JsonToken.START_OBJECT) {
        throw new BadRowException("the value of a hash must be a JSON object");
      }
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (!parser.nextToken().isScalarValue() || parser.hasToken(JsonToken.VALUE_NULL)) {
          throw new BadRowException(
              "the hash field "
                  + Cells.quoteText(name)
                  + " must be a string, a number or a boolean");
        } else if (fields.put(parseBytes(name, encoded), parseBytes(parser.getString(), encoded))
            != null) {
          throw new BadRowException("the hash field " + Cells.quoteText(name) + " occurs twice");
        }
      }
      if (fields.isEmpty() || parser.nextToken() != null) {
        throw new BadRowException(
            "the value of a hash must be one JSON object with at least one field");
      }
    } catch (JacksonException exception) {
      throw new BadRowException(
          "the hash is not valid JSON: " + Cells.quoteText(exception.getOriginalMessage()));
    }
    return HashCodec.encodeFields(fields);
  }

  private static String formatBytes(byte[] bytes) {
    return new String(Cells.isPlainText(bytes) ? bytes : Cells.encodeBase64(bytes), UTF_8);
  }

  private static byte[] parseBytes(String text, boolean encoded) throws BadRowException {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new BadRowException("the hash has an unpaired surrogate");
    }
    return Cells.decodeCell("hash field", bytes, encoded, Limits.MAX_VALUE_BYTES);
  }
}
