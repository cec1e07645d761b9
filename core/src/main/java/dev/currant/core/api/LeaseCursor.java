package dev.currant.core.api;

import org.jspecify.annotations.Nullable;

/** How far one connection has been told of changed keys. Only the replica uses the fields. */
public final class LeaseCursor {
  /** Identifies the incarnation that {@link #ringPosition} refers to. */
  public @Nullable Object grantor;

  public long ringPosition;
}
