package dev.currant.client;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link Update}.
 *
 * @param value the result that the update's factory method describes
 * @param version the key's version after the update
 */
public record UpdateResult<T extends @Nullable Object>(T value, long version) {}
