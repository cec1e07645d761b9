package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.session.KeySequencer;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import org.jspecify.annotations.Nullable;

/** One row of a bulk writer. An I/O thread uses only its key, value, attributes and group. */
public final class BulkRow {
  private static final byte[] RELEASED = new byte[0];

  /** The rows of one request have one kind. */
  public enum Kind {
    WRITE,
    BACKFILL,
    BACKFILL_IGNORING_LOSSES,
    DELETE;

    public boolean isBackfill() {
      return this == BACKFILL || this == BACKFILL_IGNORING_LOSSES;
    }
  }

  public final Kind kind;
  public final long index;
  public final long keyHash;
  public byte[] key;
  public byte[] value;
  public KeyAttributes attributes = KeyAttributes.NONE;

  /** Equal for the rows of one request. Set before the first attempt. */
  public long maxReplacedVersion = Versions.MAX_VERSION;

  public long generation;
  public long retryDeadlineNanos;
  public @Nullable CurrantException lastError;
  public boolean finished;

  /** Set before the first attempt. */
  public KeySequencer.@Nullable Group group;

  public BulkRow(Kind kind, long index, long keyHash, byte[] key, byte[] value) {
    this.kind = kind;
    this.index = index;
    this.keyHash = keyHash;
    this.key = key;
    this.value = value;
  }

  /** Only BUSY and UNAVAILABLE guarantee that the attempt never appears. */
  public static boolean isRefusal(CurrantException error) {
    return error.getCode() == ErrorCode.BUSY || error.getCode() == ErrorCode.UNAVAILABLE;
  }

  /** Lets later writes of the key start, without waiting for the writer's thread. */
  public void finishAttempt(@Nullable CurrantException error) {
    if (group != null) {
      group.finishWrite(error != null && isRefusal(error));
    }
  }

  public int getSizeBytes() {
    return key.length + value.length;
  }

  public void markFinished() {
    finished = true;
    if (group != null && lastError != null) {
      group.discardRow();
    }
    key = RELEASED;
    value = RELEASED;
  }
}
