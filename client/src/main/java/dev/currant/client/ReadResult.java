package dev.currant.client;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The answer to a read of one key. */
public final class ReadResult {
  private final byte @Nullable [] value;
  private final boolean isHash;
  private final long version;
  private final @Nullable KeyMetadata metadata;
  private final double confidence;
  private final ReadPath path;

  /** Takes ownership of {@code value}. */
  public ReadResult(byte @Nullable [] value, long version, double confidence, ReadPath path) {
    this(value, false, version, confidence, path);
  }

  /** Takes ownership of {@code value}, which for a hash has the form of {@link HashCodec}. */
  public ReadResult(
      byte @Nullable [] value, boolean isHash, long version, double confidence, ReadPath path) {
    this(value, isHash, version, /* metadata= */ null, confidence, path);
  }

  /** As above, for a key whose {@code writeVersion} may be below its {@code version}. */
  public ReadResult(
      byte @Nullable [] value,
      boolean isHash,
      long version,
      long writeVersion,
      double confidence,
      ReadPath path) {
    this(
        value,
        isHash,
        version,
        KeyMetadata.createFromFields(
            value != null,
            isHash,
            KeyAttributes.NO_DEADLINE,
            KeyAttributes.NO_SEQUENCE,
            writeVersion,
            Versions.toUpperBound(writeVersion)),
        confidence,
        path);
  }

  /** As above, with {@code metadata} unless the reply had only the value and the version. */
  public ReadResult(
      byte @Nullable [] value,
      boolean isHash,
      long version,
      @Nullable KeyMetadata metadata,
      double confidence,
      ReadPath path) {
    this.metadata = metadata;
    this.isHash = isHash;
    this.value = value;
    this.version = version;
    this.confidence = confidence;
    this.path = path;
  }

  /**
   * Returns the string, or null for a missing or deleted key. The caller owns the array.
   *
   * @throws CurrantException.WrongTypeException if the key has a hash
   */
  public byte @Nullable [] getValue() {
    if (isHash) {
      throw CurrantException.createForCode(
          ErrorCode.WRONGTYPE, "the key has a hash; use getFields");
    }
    return value;
  }

  /** As {@link #getValue}, decoded as UTF-8. */
  public @Nullable String getValueAsString() {
    byte[] bytes = getValue();
    return bytes == null ? null : decodeText(bytes);
  }

  public boolean isHash() {
    return isHash;
  }

  /**
   * Returns a hash's fields in the order of their names, decoded as UTF-8. A missing key has none.
   *
   * @throws CurrantException.WrongTypeException if the key has a string
   */
  public Map<String, String> getFields() {
    Map<String, String> fields = new LinkedHashMap<>();
    getBinaryFields().forEach((name, bytes) -> fields.put(decodeText(name), decodeText(bytes)));
    return fields;
  }

  /** As {@link #getFields}, without decoding. The map compares names by their content. */
  public SortedMap<byte[], byte[]> getBinaryFields() {
    if (value == null) {
      return HashCodec.createFieldMap();
    } else if (!isHash) {
      throw CurrantException.createForCode(
          ErrorCode.WRONGTYPE, "the key has a string; use getValue");
    }
    return HashCodec.decodeFields(value);
  }

  /** Returns the string, the hash in the form of {@link HashCodec}, or null for a missing key. */
  public byte @Nullable [] getStoredValue() {
    return value;
  }

  private static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /**
   * Returns the version of the write or delete, or {@link Versions#NEVER_WRITTEN}. After a purge, a
   * key without a value has at least the purge bound.
   */
  public long getVersion() {
    return version;
  }

  /**
   * Returns the version of the key's last write, delete or update by a client. An expiry, or the
   * recovery from an interrupted update, raises only {@link #getVersion}. Without {@link
   * RequestOptions#withWriteVersion}, the result may be {@link #getVersion} instead.
   */
  public long getWriteVersion() {
    return metadata == null ? version : metadata.writeVersion();
  }

  /**
   * Returns the key's metadata, which is complete only with {@link RequestOptions#withMetadata}.
   * With {@link RequestOptions#withWriteVersion}, it lacks the sequence number, and has an upper
   * bound of the blind write version.
   */
  public KeyMetadata getMetadata() {
    return metadata != null
        ? metadata
        : new ReadResult(value, isHash, version, version, confidence, path).getMetadata();
  }

  /** Returns the confidence reached, which is never below the requested one. */
  public double getConfidence() {
    return confidence;
  }

  public ReadPath getPath() {
    return path;
  }

  @Override
  public String toString() {
    return "ReadResult[value=%s, version=%s, confidence=%s, path=%s]"
        .formatted(
            value == null ? "missing" : value.length + " bytes",
            Versions.formatVersion(version),
            confidence,
            path.getWireName());
  }
}
