package dev.currant.transfer.format;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes one JSON object per line, with the key and the value as strings. */
final class JsonLinesWriter implements RowWriter, ChangeWriter {
  private final JsonGenerator generator;

  JsonLinesWriter(OutputStream output) {
    generator = createGenerator(output);
  }

  /** Creates a generator that writes nothing between consecutive objects. */
  static JsonGenerator createGenerator(OutputStream output) {
    return JsonFactory.builder()
        .rootValueSeparator("")
        .build()
        .createGenerator(ObjectWriteContext.empty(), output);
  }

  @Override
  public void writeRow(Row row) throws IOException {
    writeChange(row.key(), row.value(), Versions.NEVER_WRITTEN, row.attributes());
  }

  /** Leaves out a {@code version} of {@link Versions#NEVER_WRITTEN}. */
  @Override
  public void writeChange(
      byte[] key, byte @Nullable [] value, long version, KeyAttributes attributes)
      throws IOException {
    boolean plainKey = key.length > 0 && Cells.isPlainText(key);
    boolean plainValue =
        value == null
            || (attributes.isHash() ? !HashText.usesBase64(value) : Cells.isPlainText(value));
    try {
      generator.writeStartObject();
      writeField(Cells.KEY_FIELD, plainKey ? key : Cells.encodeBase64(key));
      if (value == null) {
        generator.writeNullProperty(Cells.VALUE_FIELD);
      } else if (attributes.isHash()) {
        generator.writeName(Cells.VALUE_FIELD);
        generator.writeRawValue(new String(HashText.formatHash(value), StandardCharsets.UTF_8));
      } else {
        writeField(Cells.VALUE_FIELD, plainValue ? value : Cells.encodeBase64(value));
      }
      String encoding = Cells.formatEncoding(!plainKey || !plainValue, attributes);
      if (!encoding.isEmpty()) {
        generator.writeStringProperty(Cells.ENCODING_FIELD, encoding);
      }
      if (version != Versions.NEVER_WRITTEN) {
        generator.writeStringProperty(Cells.VERSION_FIELD, Versions.formatVersion(version));
        generator.writeBooleanProperty(Cells.DELETED_FIELD, value == null);
      }
      generator.writeEndObject();
      generator.writeRaw('\n');
    } catch (JacksonException exception) {
      throw new IOException(exception.getOriginalMessage(), exception);
    }
  }

  @Override
  public void finishFile() throws IOException {
    try {
      generator.flush();
    } catch (JacksonException exception) {
      throw new IOException(exception.getOriginalMessage(), exception);
    }
  }

  private void writeField(String name, byte[] text) {
    generator.writeName(name);
    generator.writeUTF8String(text, 0, text.length);
  }
}
