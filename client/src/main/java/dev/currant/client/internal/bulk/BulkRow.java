package dev.currant.client.internal.bulk;

import dev.currant.client.CurrantException;
import org.jspecify.annotations.Nullable;

/** One row of a {@link WindowedBulkWriter}. An I/O thread reads only its key and its value. */
public final class BulkRow {
  private static final byte[] RELEASED = new byte[0];

  /** The rows of one request have one kind. */
  public enum Kind {
    WRITE,
    BACKFILL,
    DELETE
  }

  public final Kind kind;
  final long index;
  final long keyHash;
  public byte[] key;
  public byte[] value;
  long generation;
  long retryDeadlineNanos;
  @Nullable CurrantException lastError;
  boolean finished;

  public BulkRow(Kind kind, long index, long keyHash, byte[] key, byte[] value) {
    this.kind = kind;
    this.index = index;
    this.keyHash = keyHash;
    this.key = key;
    this.value = value;
  }

  int getSizeBytes() {
    return key.length + value.length;
  }

  void markFinished() {
    finished = true;
    key = RELEASED;
    value = RELEASED;
  }
}
