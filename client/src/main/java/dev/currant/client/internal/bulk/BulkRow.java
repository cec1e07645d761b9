package dev.currant.client.internal.bulk;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.session.KeySequencer;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import org.jspecify.annotations.Nullable;

/** One row of a {@link WindowedBulkWriter}. An I/O thread uses only its key, value and group. */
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

  /** Equal for the rows of one request. Set before the first attempt. */
  public long maxReplacedVersion = Versions.MAX_VERSION;

  long generation;
  long retryDeadlineNanos;
  @Nullable CurrantException lastError;
  boolean finished;

  /** Set before the first attempt. */
  KeySequencer.@Nullable Group group;

  public BulkRow(Kind kind, long index, long keyHash, byte[] key, byte[] value) {
    this.kind = kind;
    this.index = index;
    this.keyHash = keyHash;
    this.key = key;
    this.value = value;
  }

  /** Only BUSY and UNAVAILABLE guarantee that the attempt never appears. */
  static boolean isRefusal(CurrantException error) {
    return error.getCode() == ErrorCode.BUSY || error.getCode() == ErrorCode.UNAVAILABLE;
  }

  /** Lets later writes of the key start, without waiting for the writer's thread. */
  public void finishAttempt(@Nullable CurrantException error) {
    if (group != null) {
      group.finishWrite(error != null && isRefusal(error));
    }
  }

  int getSizeBytes() {
    return key.length + value.length;
  }

  void markFinished() {
    finished = true;
    if (group != null && lastError != null) {
      group.discardRow();
    }
    key = RELEASED;
    value = RELEASED;
  }
}
