package dev.currant.client;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Slots;
import java.util.Collections;
import java.util.List;

/**
 * One page of a scan of the whole cluster.
 *
 * @param keys may be empty before the end of the scan
 * @param values indexed like {@code keys}; a hash has the form of {@link
 *     dev.currant.protocol.HashCodec}
 * @param nextCursor where the scan continues, or 0 after the last page
 * @param attributes indexed like {@code keys}
 * @param deletedKeys the keys without a value that keep a sequence number; their versions are 0
 */
public record ScanPage(
    List<byte[]> keys,
    List<byte[]> values,
    long nextCursor,
    List<KeyAttributes> attributes,
    List<Change> deletedKeys) {
  /** Cursors increase from 0 toward this value, in proportion to the slots covered. */
  public static final long END_CURSOR = (long) Slots.SLOT_COUNT << Integer.SIZE;

  /** Creates a page of strings without attributes. */
  public ScanPage(List<byte[]> keys, List<byte[]> values, long nextCursor) {
    this(keys, values, nextCursor, Collections.nCopies(keys.size(), KeyAttributes.NONE), List.of());
  }
}
