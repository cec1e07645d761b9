package dev.currant.server.request;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowAttributes;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import dev.currant.server.resp.Reply;
import dev.currant.server.resp.RespWriter;
import org.jspecify.annotations.Nullable;

/** The value of a row in the replies of {@code CSCAN} and {@code CHANGES}. */
final class RowReplies {
  private static final byte[] EMPTY_VALUE = {};

  private RowReplies() {}

  /** Asks another node for attributes, with an option that every release accepts. */
  static void requestAttributes(RemoteCalls calls) {
    calls.addArgument("MAXVALUE");
    calls.addArgument(Integer.toString(Limits.MAX_VALUE_BYTES));
  }

  /** With attributes, a row that has any is {@code [stored value, attributes]}. */
  static void writeValue(RespWriter writer, Entry row, boolean withAttributes) {
    byte[] value = row.getValue();
    KeyAttributes attributes =
        withAttributes ? describeAttributes(value, row.getAttributes()) : KeyAttributes.NONE;
    if (!attributes.isEmpty()) {
      writer.writeArrayHeader(2);
      writer.writeBulk(value == null ? EMPTY_VALUE : value);
      writer.writeBulk(attributes.formatText());
    } else if (value == null) {
      writer.writeNull();
    } else if (row.getAttributes().isHash()) {
      HashReplies hash = new HashReplies(writer, value, value.length);
      writer.writeArrayHeader(2 * hash.countFields());
      hash.writeFields(/* withNames= */ true, /* withValues= */ true);
    } else {
      writer.writeBulk(value);
    }
  }

  /** Reverses {@link #writeValue} with attributes. */
  static Entry parseRow(byte[] key, Reply value, long version) {
    if (!value.isArray()) {
      return new Entry(key, value.isNil() ? null : value.getBytes(), version);
    }
    KeyAttributes attributes = KeyAttributes.parseText(value.getElement(1).getText());
    return new Entry(
        key,
        attributes.isDeleted() ? null : value.getElement(0).getBytes(),
        version,
        RowAttributes.createFrom(attributes));
  }

  /** A deleted key without a sequence number has no attributes. */
  static KeyAttributes describeAttributes(byte @Nullable [] value, RowAttributes attributes) {
    if (!attributes.isHash() && !attributes.hasDeadline() && !attributes.hasSequence()) {
      return KeyAttributes.NONE;
    }
    KeyAttributes.Type valueType =
        attributes.isHash() ? KeyAttributes.Type.HASH : KeyAttributes.Type.STRING;
    return new KeyAttributes(
        value == null ? KeyAttributes.Type.DELETED : valueType,
        attributes.deadlineMillis(),
        attributes.sequence());
  }
}
