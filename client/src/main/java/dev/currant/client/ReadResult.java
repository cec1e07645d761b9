package dev.currant.client;

import dev.currant.protocol.ReadPath;
import dev.currant.protocol.Versions;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The answer to a read of one key. */
public final class ReadResult {
  private final byte @Nullable [] value;
  private final long version;
  private final double confidence;
  private final ReadPath path;

  /** Takes ownership of {@code value}. */
  public ReadResult(byte @Nullable [] value, long version, double confidence, ReadPath path) {
    this.value = value;
    this.version = version;
    this.confidence = confidence;
    this.path = path;
  }

  /** Returns the value, or null for a missing or deleted key. The caller owns the array. */
  public byte @Nullable [] getValue() {
    return value;
  }

  /** Returns the value decoded as UTF-8, or null for a missing or deleted key. */
  public @Nullable String getValueAsString() {
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  /**
   * Returns the version of the write or delete, or {@link Versions#NEVER_WRITTEN}. After a purge, a
   * key without a value has at least the purge bound.
   */
  public long getVersion() {
    return version;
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
