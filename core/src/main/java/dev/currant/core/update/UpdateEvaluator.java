package dev.currant.core.update;

import static dev.currant.core.update.KeyState.NO_DEADLINE;
import static dev.currant.core.update.KeyState.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.core.update.UpdateReply.Status;
import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one batch of a key's updates, with Valkey's semantics. The outcome depends only on the
 * base, the stamp and the updates. A hash is never decoded: {@link #getState} merges the changed
 * fields into it. Owned by one thread.
 */
public final class UpdateEvaluator {
  private static final int MAX_INTEGER_BYTES = Long.toString(Long.MIN_VALUE).length();

  /** An update's reply, and the change of the row that is still to be made, if any. */
  private record Decision(UpdateReply reply, @Nullable Runnable mutation) {}

  private final long unixMillis;
  private long reachedUnixMillis;

  private final Function<byte[], HashIndex> hashIndexer;

  /** A string, or a hash of which no field has been accessed. Null if {@link #fields} is not. */
  private byte @Nullable [] value;

  /** The hash, which is never empty. */
  private @Nullable HashEditor fields;

  private boolean isHash;
  private long deadlineMillis;
  private long sequence;
  private long version;
  private long blindWriteVersion;
  private boolean changed;

  /**
   * A {@code base} whose deadline is at most {@code unixMillis} is deleted, at the version {@code
   * stamp}.
   */
  public UpdateEvaluator(KeyState base, long stamp, long unixMillis) {
    this(base, stamp, unixMillis, HashIndex::new);
  }

  /** As the other overload. {@code hashIndexer} may return an index that it has created before. */
  public UpdateEvaluator(
      KeyState base, long stamp, long unixMillis, Function<byte[], HashIndex> hashIndexer) {
    this.hashIndexer = hashIndexer;
    this.unixMillis = unixMillis;
    this.reachedUnixMillis = unixMillis;
    value = base.value();
    isHash = base.isHash() && value != null;
    deadlineMillis = value == null ? NO_DEADLINE : base.deadlineMillis();
    sequence = base.sequence();
    version = base.version();
    blindWriteVersion = base.blindWriteVersion();
    if (deadlineMillis != NO_DEADLINE && deadlineMillis <= unixMillis) {
      storeString(null);
      version = stamp;
      changed = true;
    }
  }

  /**
   * Applies {@code update}. If it changes the row, the row and the reply get {@code newVersion}.
   */
  public UpdateReply applyUpdate(Update update, long newVersion) {
    Decision decision = decideUpdate(update);
    if (decision.mutation == null) {
      return decision.reply;
    }

    decision.mutation.run();
    version = newVersion;
    blindWriteVersion = update.isBlindWrite() ? newVersion : blindWriteVersion;
    changed = true;
    return decision.reply.withVersion(newVersion);
  }

  /** Returns the reply of {@code update}, or null if it would change the row. Applies nothing. */
  public @Nullable UpdateReply evaluateIfUnchanged(Update update) {
    Decision decision = decideUpdate(update);
    return decision.mutation == null ? decision.reply : null;
  }

  /**
   * Sets the time through which an absolute deadline deletes the key, if the wall clocks may not
   * have reached the constructor's {@code unixMillis}.
   */
  public void setReachedUnixMillis(long reachedUnixMillis) {
    this.reachedUnixMillis = reachedUnixMillis;
  }

  /** Returns the {@code IFVERSION} that holds now. */
  public long getVersion() {
    return version;
  }

  /** Returns whether the base has expired or an update has been applied. */
  public boolean isChanged() {
    return changed;
  }

  /** Returns the length of the value that an update would return now. */
  public int getStringBytes() {
    return value == null || isHash ? 0 : value.length;
  }

  /** Returns an upper bound of the length of the value that {@code read} would return now. */
  public long measureRead(Update.Read read) {
    if (read.fieldNames().isEmpty()) {
      return fields != null ? fields.getSizeBytes() : value == null ? 0 : value.length;
    }
    return isHash ? read.fieldNames().stream().mapToLong(getFields()::measureField).sum() : 0;
  }

  public KeyState getState() {
    byte[] encoded = fields == null ? value : fields.encodeHash();
    return new KeyState(encoded, isHash, deadlineMillis, sequence, version, blindWriteVersion);
  }

  /**
   * Parses a signed 64-bit decimal without a plus sign, spaces or leading zeros, as Valkey does.
   */
  public static OptionalLong parseInteger(byte[] bytes) {
    if (bytes.length > MAX_INTEGER_BYTES) {
      return OptionalLong.empty();
    }

    String text = new String(bytes, US_ASCII);
    try {
      long number = Long.parseLong(text);
      return Long.toString(number).equals(text) ? OptionalLong.of(number) : OptionalLong.empty();
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  private Decision decideUpdate(Update update) {
    if (hasWrongType(update)) {
      return keepRow(Status.WRONG_TYPE, 0);
    }

    return switch (update) {
      case Update.Replace replace -> decideReplace(replace);
      case Update.Increment increment -> decideIncrement(increment);
      case Update.Expire expire -> decideExpire(expire);
      case Update.SetFields setFields -> decideSetFields(setFields);
      case Update.DeleteFields deleteFields -> decideDeleteFields(deleteFields.names());
      case Update.Store store -> decideStore(store);
      case Update.Read read -> decideRead(read.fieldNames());
    };
  }

  private boolean hasWrongType(Update update) {
    boolean isString = hasValue() && !isHash;
    return switch (update) {
      case Update.Replace replace ->
          isHash && (replace.returnsValue() || replace.condition() == Update.Condition.EQUAL);
      case Update.Increment increment -> increment.field() == null ? isHash : isString;
      case Update.Expire expire -> isHash && expire.returnsValue();
      case Update.SetFields _, Update.DeleteFields _ -> isString;
      case Update.Store _, Update.Read _ -> false;
    };
  }

  private Decision decideReplace(Update.Replace update) {
    if (update.expectedVersion() != Update.Replace.ANY_VERSION
        && update.expectedVersion() != version) {
      return keepRow(Status.VERSION_MISMATCH, version);
    } else if (update.sequence() != NO_SEQUENCE && update.sequence() <= sequence) {
      return keepRow(Status.SEQUENCE_NOT_ABOVE, sequence);
    }

    boolean holds =
        switch (update.condition()) {
          case ALWAYS -> true;
          case ABSENT -> !hasValue();
          case PRESENT -> hasValue();
          case EQUAL -> hasValue() && Arrays.equals(value, update.expectedValue());
        };
    return changeRowIf(
        holds,
        update,
        () -> {
          sequence = update.sequence();
          storeString(update.value());
          storeExpiry(update.expiry());
        });
  }

  private Decision decideStore(Update.Store update) {
    KeyAttributes attributes = update.attributes();
    return changeRowIf(
        blindWriteVersion <= update.maxBlindWriteVersion(),
        update,
        () -> {
          sequence = attributes.sequence();
          storeString(attributes.isDeleted() ? null : update.value());
          isHash = attributes.isHash();
          storeExpiry(
              attributes.hasDeadline()
                  ? new Expiry(Expiry.Kind.ABSOLUTE, attributes.deadlineMillis())
                  : Expiry.NONE);
        });
  }

  private Decision decideRead(List<byte[]> fieldNames) {
    // A key lives until the shard's time reaches its deadline, which unixMillis may have passed.
    long ttlMillis = deadlineMillis == NO_DEADLINE ? 0 : Math.max(1, deadlineMillis - unixMillis);
    Status status = isHash ? Status.READ_HASH : Status.READ_STRING;
    byte[] readValue = fieldNames.isEmpty() || !hasValue() ? mergeFields() : copyFields(fieldNames);
    return new Decision(new UpdateReply(version, status, ttlMillis, readValue), null);
  }

  /** Returns the value. The next read shares that array, or merges only the changes since. */
  private byte @Nullable [] mergeFields() {
    if (fields != null) {
      value = fields.encodeHash();
      fields = null;
    }
    return value;
  }

  private byte[] copyFields(List<byte[]> names) {
    SortedMap<byte[], byte[]> selected = HashCodec.createFieldMap();
    for (byte[] name : names) {
      ByteBuffer found = isHash ? getFields().findValue(name) : null;
      if (found != null && !selected.containsKey(name)) {
        byte[] copy = new byte[found.remaining()];
        found.get(copy);
        selected.put(name, copy);
      }
    }
    return HashCodec.encodeFields(selected);
  }

  private Decision decideExpire(Update.Expire update) {
    Expiry expiry = update.expiry();
    boolean holds =
        switch (expiry.kind()) {
          case KEEP -> false;
          case NONE -> deadlineMillis != NO_DEADLINE;
          case RELATIVE, ABSOLUTE ->
              hasValue() && (update.conditionMask() & ~computeTrueConditions(expiry)) == 0;
        };
    return changeRowIf(holds, update, () -> storeExpiry(expiry));
  }

  /** A key without a deadline counts as expiring later than any other. */
  private int computeTrueConditions(Expiry expiry) {
    if (deadlineMillis == NO_DEADLINE) {
      return Update.Expire.IF_NO_DEADLINE | Update.Expire.IF_EARLIER;
    }

    long newDeadlineMillis = expiry.computeDeadlineMillis(unixMillis);
    return Update.Expire.IF_DEADLINE
        | (newDeadlineMillis > deadlineMillis ? Update.Expire.IF_LATER : 0)
        | (newDeadlineMillis < deadlineMillis ? Update.Expire.IF_EARLIER : 0);
  }

  private Decision decideIncrement(Update.Increment update) {
    byte[] field = update.field();
    byte[] text = field == null ? value : copyNumberText(getFields().findValue(field));
    OptionalLong parsed = text == null ? OptionalLong.of(0) : parseInteger(text);
    if (parsed.isEmpty()) {
      return keepRow(field == null ? Status.NOT_INTEGER : Status.FIELD_NOT_INTEGER, 0);
    }

    long current = parsed.getAsLong();
    long sum = current + update.delta();
    if ((sum < current) != (update.delta() < 0)) {
      return keepRow(Status.OVERFLOW, 0);
    } else if (sum < update.minimum()) {
      return keepRow(Status.BELOW_MINIMUM, current);
    } else if (sum > update.maximum()) {
      return keepRow(Status.ABOVE_MAXIMUM, current);
    }

    byte[] sumText = Long.toString(sum).getBytes(US_ASCII);
    return field == null
        ? changeRow(sum, () -> storeString(sumText))
        : decideFieldWrites(Map.of(field, sumText), sum);
  }

  /** Copies enough of {@code value} for {@link #parseInteger} to judge it. */
  private static byte @Nullable [] copyNumberText(@Nullable ByteBuffer value) {
    if (value == null) {
      return null;
    }
    byte[] text = new byte[Math.min(value.remaining(), MAX_INTEGER_BYTES + 1)];
    value.get(text);
    return text;
  }

  private Decision decideSetFields(Update.SetFields update) {
    HashEditor current = getFields();
    SortedMap<byte[], byte[]> writes = HashCodec.createFieldMap();
    int newFieldCount = 0;
    for (int index = 0; index < update.namesAndValues().size(); index += 2) {
      byte[] name = update.namesAndValues().get(index);
      boolean isNew = current.measureField(name) == 0 && !writes.containsKey(name);
      newFieldCount += isNew ? 1 : 0;
      if (isNew || !update.keepsExisting()) {
        writes.put(name, update.namesAndValues().get(index + 1));
      }
    }
    return writes.isEmpty() ? keepRow(Status.SKIPPED, 0) : decideFieldWrites(writes, newFieldCount);
  }

  @SuppressWarnings("ArrayAsKeyOfSetOrMap") // The map is only iterated.
  private Decision decideFieldWrites(Map<byte[], byte[]> writes, long number) {
    HashEditor current = getFields();
    int hashBytes = current.getSizeBytes();
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      hashBytes += HashCodec.measureField(write.getKey(), write.getValue());
      hashBytes -= current.measureField(write.getKey());
    }

    if (hashBytes > Limits.MAX_VALUE_BYTES) {
      return keepRow(Status.HASH_TOO_LARGE, hashBytes);
    }
    return changeRow(
        number,
        () -> {
          writes.forEach(current::putField);
          fields = current;
          isHash = true;
        });
  }

  private Decision decideDeleteFields(List<byte[]> names) {
    HashEditor current = getFields();
    SortedSet<byte[]> deletedNames = new TreeSet<>(Arrays::compareUnsigned);
    int deletedBytes = 0;
    for (byte[] name : names) {
      int fieldBytes = current.measureField(name);
      deletedBytes += fieldBytes > 0 && deletedNames.add(name) ? fieldBytes : 0;
    }

    if (deletedNames.isEmpty()) {
      return keepRow(Status.SKIPPED, 0);
    } else if (deletedBytes == current.getSizeBytes()) {
      return changeRow(deletedNames.size(), () -> storeString(null));
    }
    return changeRow(
        deletedNames.size(), () -> deletedNames.forEach(name -> current.putField(name, null)));
  }

  private Decision keepRow(Status status, long number) {
    return new Decision(new UpdateReply(version, status, number, null), null);
  }

  private Decision changeRow(long number, Runnable mutation) {
    return new Decision(new UpdateReply(version, Status.APPLIED, number, null), mutation);
  }

  private Decision changeRowIf(boolean holds, Update update, Runnable mutation) {
    Status status = holds ? Status.APPLIED : Status.SKIPPED;
    return new Decision(
        new UpdateReply(version, status, holds ? 1 : 0, update.returnsValue() ? value : null),
        holds ? mutation : null);
  }

  private boolean hasValue() {
    return value != null || fields != null;
  }

  /** Returns the fields of the hash, or a new, empty editor if the key is missing. */
  private HashEditor getFields() {
    if (value != null) {
      fields = new HashEditor(hashIndexer.apply(value));
      value = null;
    }
    return fields == null ? new HashEditor(HashIndex.EMPTY) : fields;
  }

  /** Keeps the deadline, unless {@code newValue} is null, which deletes the key. */
  private void storeString(byte @Nullable [] newValue) {
    value = newValue;
    fields = null;
    isHash = false;
    deadlineMillis = newValue == null ? NO_DEADLINE : deadlineMillis;
  }

  private void storeExpiry(Expiry expiry) {
    if (expiry.kind() == Expiry.Kind.NONE) {
      deadlineMillis = NO_DEADLINE;
    } else if (expiry.setsDeadline() && hasValue()) {
      deadlineMillis = expiry.computeDeadlineMillis(unixMillis);
      if (deadlineMillis
          <= (expiry.kind() == Expiry.Kind.ABSOLUTE ? reachedUnixMillis : unixMillis)) {
        storeString(null);
      }
    }
  }
}
