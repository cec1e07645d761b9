package dev.currant.client;

import org.jspecify.annotations.Nullable;

/**
 * The state of a key after one or more writes.
 *
 * @param value null if the key is deleted
 */
@SuppressWarnings("ArrayRecordComponent") // The caller owns the arrays.
public record Change(byte[] key, byte @Nullable [] value, long version) {}
