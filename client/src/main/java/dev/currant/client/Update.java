package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.Versions;
import dev.currant.protocol.resp.RespReader;
import dev.currant.protocol.resp.UpdateCommand;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An atomic read-modify-write of one key, for {@link Commands#update}. Immutable and reusable: a
 * factory method copies its arrays, and encodes strings as UTF-8.
 *
 * @param <T> the type of the result
 */
public final class Update<T extends @Nullable Object> {
  /** When {@link #setExpiry} applies. No expiry counts as later than any other. */
  public enum ExpiryCondition {
    IF_UNSET("NX"),
    IF_SET("XX"),
    IF_LATER("GT"),
    IF_EARLIER("LT");

    private final String optionName;

    ExpiryCondition(String optionName) {
      this.optionName = optionName;
    }
  }

  private final UpdateCommand<T> command;

  private Update(UpdateCommand.Decoder<T> decoder, String name, Object... operands) {
    List<byte[]> encoded = new ArrayList<>();
    addOperand(encoded, List.of(operands));
    command = new UpdateCommand<>(name, List.copyOf(encoded), decoder);
  }

  /** Adds {@code delta} to an integer string, which is 0 if missing. The result is the sum. */
  public static Update<Long> incrementValue(long delta) {
    return new Update<>(Update::readNumber, "CINCRBY", delta);
  }

  /** As the other overload, but fails with {@code CONFLICT} if the sum is outside the bounds. */
  public static Update<Long> incrementValue(long delta, long minimum, long maximum) {
    return new Update<>(Update::readNumber, "CINCRBY", delta, "MIN", minimum, "MAX", maximum);
  }

  /** Adds {@code delta} to a hash's field, which is 0 if missing. The result is the sum. */
  public static Update<Long> incrementField(String name, long delta) {
    return incrementField(name, delta, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** As the other overload, but fails with {@code CONFLICT} if the sum is outside the bounds. */
  public static Update<Long> incrementField(String name, long delta, long minimum, long maximum) {
    return new Update<>(
        Update::readNumber, "CINCRBY", delta, "FIELD", name, "MIN", minimum, "MAX", maximum);
  }

  /** Sets fields of a hash. The result is the number of fields that are new. */
  public static Update<Long> setFields(Map<String, String> fields) {
    return new Update<>(Update::readNumber, "HSET", fields.entrySet());
  }

  /** As {@link #setFields}, with binary values. */
  public static Update<Long> setBinaryFields(Map<String, byte[]> fields) {
    return new Update<>(Update::readNumber, "HSET", fields.entrySet());
  }

  /** Sets a hash's field unless it exists. The result is whether it was set. */
  public static Update<Boolean> setFieldIfAbsent(String name, byte[] value) {
    return new Update<>(Update::readFlag, "HSETNX", name, value);
  }

  /** Deletes fields of a hash, and the key with its last field. The result counts them. */
  public static Update<Long> deleteFields(Collection<String> names) {
    return new Update<>(Update::readNumber, "HDEL", names);
  }

  /** Sets the key unless it exists. The result is whether it was set. */
  public static Update<Boolean> setIfAbsent(byte[] value, Expiry expiry) {
    return new Update<>(Update::readStatus, "SET", value, "NX", expiry.listArguments());
  }

  /** Sets the key if it exists. The result is whether it was set. */
  public static Update<Boolean> setIfPresent(byte[] value, Expiry expiry) {
    return new Update<>(Update::readStatus, "SET", value, "XX", expiry.listArguments());
  }

  /** Sets the key if it has {@code expectedValue}. The result is whether it was set. */
  public static Update<Boolean> setIfEqual(byte[] expectedValue, byte[] value, Expiry expiry) {
    return new Update<>(
        Update::readStatus, "SET", value, "IFEQ", expectedValue, expiry.listArguments());
  }

  /** Sets the key's value and keeps its expiry. The result is true. */
  public static Update<Boolean> setKeepingExpiry(byte[] value) {
    return new Update<>(Update::readStatus, "SET", value, "KEEPTTL");
  }

  /** Deletes the key if it has {@code expectedValue}. The result is whether it was deleted. */
  public static Update<Boolean> deleteIfEqual(byte[] expectedValue) {
    return new Update<>(Update::readFlag, "DELIFEQ", (Object) expectedValue);
  }

  /** Sets the key if it has {@code version}, or fails with {@code CONFLICT}. The result is true. */
  public static Update<Boolean> setIfVersion(long version, byte[] value, Expiry expiry) {
    return new Update<>(
        Update::readSuccess,
        "CSET",
        value,
        "IFVERSION",
        Versions.formatVersion(version),
        expiry.listArguments());
  }

  /** As {@link #setIfVersion}, for a delete. */
  public static Update<Boolean> deleteIfVersion(long version) {
    return new Update<>(Update::readSuccess, "CDEL", "IFVERSION", Versions.formatVersion(version));
  }

  /**
   * Sets the key and its sequence number if {@code sequence} is above the stored one, or fails with
   * {@code CONFLICT}. The result is true.
   */
  public static Update<Boolean> setWithSequence(long sequence, byte[] value, Expiry expiry) {
    return new Update<>(
        Update::readSuccess, "CSET", value, "SEQUENCE", sequence, expiry.listArguments());
  }

  /** As {@link #setWithSequence}, for a delete. The deleted key keeps the sequence number. */
  public static Update<Boolean> deleteWithSequence(long sequence) {
    return new Update<>(Update::readSuccess, "CDEL", "SEQUENCE", sequence);
  }

  /** Sets the key. The result is its previous string, or null. */
  public static Update<byte @Nullable []> getAndSet(byte[] value, Expiry expiry) {
    return createValueUpdate("SET", value, "GET", expiry.listArguments());
  }

  /** Deletes the key. The result is its previous string, or null. */
  public static Update<byte @Nullable []> getAndDelete() {
    return createValueUpdate("GETDEL");
  }

  /** Replaces the expiry of a string. The result is that string, or null. */
  public static Update<byte @Nullable []> getAndSetExpiry(Expiry expiry) {
    return createValueUpdate("GETEX", expiry.getMillis() == 0 ? "PERSIST" : expiry.listArguments());
  }

  /**
   * Replaces the expiry of an existing key if all {@code conditions} hold. {@link Expiry#NEVER}
   * takes no conditions. The result is whether an expiry was set or removed.
   */
  public static Update<Boolean> setExpiry(Expiry expiry, ExpiryCondition... conditions) {
    List<String> options = List.of(conditions).stream().map(each -> each.optionName).toList();
    if (expiry.getMillis() != 0) {
      String name = expiry.isAbsolute() ? "PEXPIREAT" : "PEXPIRE";
      return new Update<>(Update::readFlag, name, expiry.getMillis(), options);
    } else if (!options.isEmpty()) {
      throw new IllegalArgumentException(
          "Expiry.NEVER takes no conditions: " + List.of(conditions));
    }
    return new Update<>(Update::readFlag, "PERSIST");
  }

  /**
   * For imports: replaces the key with a row in the form of {@link BulkWriter#writeRow(byte[],
   * byte[], KeyAttributes)}, unless its {@link KeyMetadata#blindWriteVersion} is above {@code
   * maxBlindWriteVersion}. The result is whether it did.
   */
  public static Update<Boolean> storeRow(
      byte[] value, KeyAttributes attributes, long maxBlindWriteVersion) {
    return new Update<>(
        Update::readFlag, "CSTORE", value, attributes.formatText(), maxBlindWriteVersion);
  }

  /** For the client's own use. */
  public UpdateCommand<T> getCommand() {
    return command;
  }

  private static Update<byte @Nullable []> createValueUpdate(String name, Object... operands) {
    return new Update<byte @Nullable []>(Update::readValue, name, operands);
  }

  private static void addOperand(List<byte[]> encoded, Object operand) {
    if (operand instanceof byte[] bytes) {
      encoded.add(bytes.clone());
    } else if (operand instanceof Collection<?> elements) {
      elements.forEach(element -> addOperand(encoded, element));
    } else if (operand instanceof Map.Entry<?, ?> field) {
      addOperand(encoded, List.of(field.getKey(), field.getValue()));
    } else {
      encoded.add(operand.toString().getBytes(UTF_8));
    }
  }

  private static long readNumber(RespReader reader) throws ProtocolException {
    reader.expectArray(3);
    return reader.readSignedInteger();
  }

  private static boolean readFlag(RespReader reader) throws ProtocolException {
    return readNumber(reader) != 0;
  }

  private static byte @Nullable [] readValue(RespReader reader) throws ProtocolException {
    reader.expectArray(3);
    return reader.readValue();
  }

  private static boolean readStatus(RespReader reader) throws ProtocolException {
    return readValue(reader) != null;
  }

  private static boolean readSuccess(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    return true;
  }
}
