package dev.currant.transfer;

/** What a load does with each row. */
public enum WriteMode {
  /** Writes it, like any client. */
  REPLACE,
  /** Writes it with a version below that of every other write and delete. */
  BACKFILL,
  /** Writes it only if no client has written its key. Only {@link ShardRestore} uses this. */
  FILL,
  /** Deletes its key. */
  DELETE
}
