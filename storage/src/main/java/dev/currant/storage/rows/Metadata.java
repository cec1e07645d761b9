package dev.currant.storage.rows;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Facts about the rows. They are stored in the database, after the last slot, so that they are
 * lost, copied and restored together with the rows. The names are part of the format.
 */
public enum Metadata {
  /** At least the version of every row. */
  MAX_VERSION,

  /** The database holds the committed entries of every log batch up to this clock. */
  CHECKPOINT_CLOCK,

  /** The {@code visibleThrough} that the database supports without the log. */
  CHECKPOINT_VISIBLE_THROUGH,

  /** For each slot, the donor's {@code visibleThrough} at its last snapshot import. */
  IMPORTED_THROUGH,
  /** The control rows of slot moves, and what the database holds of each slot. */
  SLOT_MANIFEST,
  /** The purge state up to whose bound tombstones may have been removed. */
  PURGE_STATE,
  /** The slots with tombstones that {@link TombstoneIndex} lacks; all if this is absent. */
  UNINDEXED_SLOTS,
  /** The tombstones removed since the last full compaction. */
  UNCOMPACTED_PURGE_COUNT,
  /** See {@link LogBinding}. */
  LOG_TOKENS,
  /** See {@link GenerationStore}. */
  GENERATION;

  byte[] getStoredKey() {
    byte[] nameBytes = name().getBytes(StandardCharsets.US_ASCII);
    return ByteBuffer.allocate(RowCodec.POSITION_BYTES + nameBytes.length)
        .put(RowCodec.encodePosition(RowCodec.END_POSITION))
        .put(nameBytes)
        .array();
  }
}
