package dev.currant.simulation.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.protocol.JobKeys;
import dev.currant.protocol.Slots;
import java.util.Arrays;
import java.util.List;

/**
 * Maps the {@link JobKeys} of one input to the lowest key indexes, which a run with the importer
 * uses for nothing else.
 */
public final class JobKeyIndexes {
  /** A job's name starts with one of these. */
  private static final List<String> NAME_KINDS = List.of("content", "location", "first-key");

  private static final int COPIES_PER_INDEX_ROW = 8;
  private static final int CHECKPOINT_INDEX = NAME_KINDS.size() * COPIES_PER_INDEX_ROW;
  public static final int INDEX_COUNT = CHECKPOINT_INDEX + 1;

  /** Covers the prefix, the hash tag and the kind of the name, but not the whole digest. */
  private static final int HEAD_BYTES = 48;

  private JobKeyIndexes() {}

  static int decodeKeyIndex(byte[] buffer, int offset) {
    byte[] head = Arrays.copyOfRange(buffer, offset, offset + HEAD_BYTES);
    String text = new String(head, ISO_8859_1);
    int tagEnd = text.indexOf('}');
    if (tagEnd < 0) {
      return CHECKPOINT_INDEX;
    }
    int kindIndex = NAME_KINDS.indexOf(text.substring(tagEnd + 1, text.indexOf(':', tagEnd)));
    return kindIndex * COPIES_PER_INDEX_ROW
        + Slots.computeSlot(head) * COPIES_PER_INDEX_ROW / Slots.SLOT_COUNT;
  }
}
