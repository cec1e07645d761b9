package dev.currant.core.update;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of groups of updates and of their replies, between nodes. Numbers are big-endian.
 * The decoders advance the buffer past the group, and throw {@link IllegalArgumentException} for
 * invalid input.
 */
@SuppressWarnings("EnumOrdinal") // The enums say that their ordinals are fixed.
public final class UpdateCodec {
  private static final byte REPLACE = 0;
  private static final byte INCREMENT = 1;
  private static final byte EXPIRE = 2;
  private static final byte SET_FIELDS = 3;
  private static final byte DELETE_FIELDS = 4;
  private static final byte STORE = 5;
  private static final byte READ = 6;
  private static final int NULL_MARKER = -1;
  private static final int REPLY_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;

  private static final List<Update.Condition> CONDITIONS = List.of(Update.Condition.values());
  private static final List<Expiry.Kind> EXPIRY_KINDS = List.of(Expiry.Kind.values());
  private static final List<KeyAttributes.Type> KEY_TYPES = List.of(KeyAttributes.Type.values());
  private static final List<UpdateReply.Status> STATUSES = List.of(UpdateReply.Status.values());

  private final ByteBuffer buffer;

  private UpdateCodec(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public static byte[] encodeUpdates(List<Update> updates) {
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES + updates.stream().mapToInt(Update::getSizeBytes).sum());
    buffer.putInt(updates.size());
    updates.forEach(new UpdateCodec(buffer)::putUpdate);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  public static List<Update> decodeUpdates(ByteBuffer source) {
    UpdateCodec codec = new UpdateCodec(source.slice());
    List<Update> updates = codec.consumeInput(source, () -> codec.getList(codec::getUpdate));
    if (!updates.isEmpty() && updates.getFirst() instanceof Update.Read) {
      throw new IllegalArgumentException("a group of updates cannot start with a read");
    }
    return updates;
  }

  /** Encodes a value that several replies share only once. */
  public static byte[] encodeReplies(List<UpdateReply> replies) {
    IdentityHashMap<byte[], Integer> valueIndexes = new IdentityHashMap<>(1);
    List<byte[]> values = new ArrayList<>();
    int sizeBytes = 2 * Integer.BYTES + REPLY_BYTES * replies.size();
    for (UpdateReply reply : replies) {
      byte[] value = reply.value();
      if (value != null && valueIndexes.putIfAbsent(value, values.size()) == null) {
        values.add(value);
        sizeBytes += Integer.BYTES + value.length;
      }
    }

    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    new UpdateCodec(buffer).putArrays(values);
    buffer.putInt(replies.size());
    for (UpdateReply reply : replies) {
      buffer.putLong(reply.version()).put((byte) reply.status().ordinal()).putLong(reply.number());
      buffer.putInt(valueIndexes.getOrDefault(reply.value(), NULL_MARKER));
    }
    return buffer.array();
  }

  public static List<UpdateReply> decodeReplies(ByteBuffer source) {
    UpdateCodec codec = new UpdateCodec(source.slice());
    return codec.consumeInput(
        source,
        () -> {
          List<byte[]> values = codec.getList(codec::getArray);
          return codec.getList(() -> codec.getReply(values));
        });
  }

  private <T> T consumeInput(ByteBuffer source, Supplier<T> decoder) {
    try {
      T decoded = decoder.get();
      source.position(source.position() + buffer.position());
      return decoded;
    } catch (BufferUnderflowException | IndexOutOfBoundsException exception) {
      throw new IllegalArgumentException(
          "update record is invalid at offset " + buffer.position(), exception);
    }
  }

  private void putUpdate(Update update) {
    switch (update) {
      case Update.Replace replace -> {
        buffer.put(REPLACE);
        putArray(replace.value());
        buffer.put((byte) replace.condition().ordinal());
        putArray(replace.expectedValue());
        putBoolean(replace.returnsValue());
        putExpiry(replace.expiry());
        buffer.putLong(replace.expectedVersion()).putLong(replace.sequence());
      }
      case Update.Increment increment -> {
        buffer.put(INCREMENT);
        putArray(increment.field());
        buffer.putLong(increment.delta()).putLong(increment.minimum()).putLong(increment.maximum());
      }
      case Update.Expire expire -> {
        buffer.put(EXPIRE);
        putExpiry(expire.expiry());
        buffer.put((byte) expire.conditionMask());
        putBoolean(expire.returnsValue());
      }
      case Update.SetFields setFields -> {
        buffer.put(SET_FIELDS);
        putArrays(setFields.namesAndValues());
        putBoolean(setFields.keepsExisting());
      }
      case Update.DeleteFields deleteFields -> {
        buffer.put(DELETE_FIELDS);
        putArrays(deleteFields.names());
      }
      case Update.Read read -> {
        buffer.put(READ);
        putArrays(read.fieldNames());
      }
      case Update.Store store -> {
        KeyAttributes attributes = store.attributes();
        buffer.put(STORE);
        putArray(store.value());
        buffer.put((byte) attributes.type().ordinal());
        buffer.putLong(attributes.deadlineMillis()).putLong(attributes.sequence());
        buffer.putLong(store.maxBlindWriteVersion());
      }
    }
  }

  private Update getUpdate() {
    byte type = buffer.get();
    return switch (type) {
      case REPLACE ->
          new Update.Replace(
              getNewValue(),
              CONDITIONS.get(buffer.get()),
              getNullableArray(),
              getBoolean(),
              getExpiry(),
              buffer.getLong(),
              buffer.getLong());
      case INCREMENT ->
          new Update.Increment(
              getNullableArray(), buffer.getLong(), buffer.getLong(), buffer.getLong());
      case EXPIRE -> new Update.Expire(getExpiry(), buffer.get(), getBoolean());
      case SET_FIELDS -> {
        List<byte[]> namesAndValues = getList(this::getArray);
        if (namesAndValues.size() % 2 != 0) {
          throw new IllegalArgumentException("the last hash field has no value");
        }
        yield new Update.SetFields(namesAndValues, getBoolean());
      }
      case DELETE_FIELDS -> new Update.DeleteFields(getList(this::getArray));
      case STORE ->
          new Update.Store(
              getArray(),
              new KeyAttributes(KEY_TYPES.get(buffer.get()), buffer.getLong(), buffer.getLong()),
              buffer.getLong());
      case READ -> new Update.Read(getList(this::getArray));
      default -> throw new IllegalArgumentException("unknown update type " + type);
    };
  }

  private byte @Nullable [] getNewValue() {
    byte[] value = getNullableArray();
    if (value != null && value.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "the value has %d bytes; the limit is %d"
              .formatted(value.length, Limits.MAX_VALUE_BYTES));
    }
    return value;
  }

  private UpdateReply getReply(List<byte[]> values) {
    long version = buffer.getLong();
    UpdateReply.Status status = STATUSES.get(buffer.get());
    long number = buffer.getLong();
    int valueIndex = buffer.getInt();
    return new UpdateReply(
        version, status, number, valueIndex == NULL_MARKER ? null : values.get(valueIndex));
  }

  private void putExpiry(Expiry expiry) {
    buffer.put((byte) expiry.kind().ordinal()).putLong(expiry.millis());
  }

  private Expiry getExpiry() {
    return new Expiry(EXPIRY_KINDS.get(buffer.get()), buffer.getLong());
  }

  private void putBoolean(boolean value) {
    buffer.put((byte) (value ? 1 : 0));
  }

  private boolean getBoolean() {
    return buffer.get() != 0;
  }

  private void putArrays(List<byte[]> arrays) {
    buffer.putInt(arrays.size());
    arrays.forEach(this::putArray);
  }

  private void putArray(byte @Nullable [] bytes) {
    if (bytes == null) {
      buffer.putInt(NULL_MARKER);
    } else {
      buffer.putInt(bytes.length).put(bytes);
    }
  }

  private byte @Nullable [] getNullableArray() {
    int length = buffer.getInt();
    return length == NULL_MARKER ? null : getBytes(length);
  }

  private byte[] getArray() {
    return getBytes(buffer.getInt());
  }

  private byte[] getBytes(int length) {
    byte[] bytes = new byte[checkCount(length)];
    buffer.get(bytes);
    return bytes;
  }

  private <T> List<T> getList(Supplier<T> elementDecoder) {
    int elementCount = checkCount(buffer.getInt());
    List<T> elements = new ArrayList<>(elementCount);
    while (elements.size() < elementCount) {
      elements.add(elementDecoder.get());
    }
    return elements;
  }

  private int checkCount(int count) {
    if (count < 0 || count > buffer.remaining()) {
      throw new IllegalArgumentException(
          "update record has the count %d, but %d bytes remain"
              .formatted(count, buffer.remaining()));
    }
    return count;
  }
}
