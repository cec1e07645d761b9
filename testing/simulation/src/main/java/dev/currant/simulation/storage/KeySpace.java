package dev.currant.simulation.storage;

import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;

/**
 * The keys of a run. A key starts with its index, so that the stores can be arrays.
 *
 * @param longKeys whether every thirteenth key has the maximum length
 * @param keySuffix follows the index, and so changes every key's slot and hash
 */
public record KeySpace(boolean longKeys, long keySuffix) {
  private static final int USUAL_KEY_BYTES = 16;
  private static final int LONG_KEY_INTERVAL = 13;

  public static int decodeKeyIndex(byte[] buffer, int offset) {
    int keyIndex = ByteBuffer.wrap(buffer).getInt(offset);
    return keyIndex < 0 ? JobKeyIndexes.decodeKeyIndex(buffer, offset) : keyIndex;
  }

  public static int decodeKeyIndex(byte[] key) {
    return decodeKeyIndex(key, 0);
  }

  public byte[] getKey(int keyIndex) {
    boolean isLong = longKeys && keyIndex % LONG_KEY_INTERVAL == 1;
    int length = isLong ? Limits.MAX_KEY_BYTES : USUAL_KEY_BYTES;
    return ByteBuffer.allocate(length).putInt(keyIndex).putLong(keySuffix).array();
  }

  public int getSlot(int keyIndex) {
    return Slots.computeSlot(getKey(keyIndex));
  }
}
