package dev.currant.client;

import dev.currant.protocol.KeyAttributes;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key after one or more writes.
 *
 * @param value null if the key is deleted; a hash has the form of {@link
 *     dev.currant.protocol.HashCodec}
 */
@SuppressWarnings("ArrayRecordComponent") // The caller owns the arrays.
public record Change(byte[] key, byte @Nullable [] value, long version, KeyAttributes attributes) {
  public Change(byte[] key, byte @Nullable [] value, long version) {
    this(key, value, version, KeyAttributes.NONE);
  }
}
