package dev.currant.simulation.storage;

import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;

/** The keys of a run. A key starts with its index, so that the stores can be arrays. */
public final class KeySpace {
  private static final int USUAL_KEY_BYTES = 16;
  private static final int LONG_KEY_INTERVAL = 13;

  private final byte[][] keys;
  private final int[] slots;

  /** With {@code longKeys}, every thirteenth key has the maximum length. */
  public KeySpace(int keyCount, boolean longKeys) {
    keys = new byte[keyCount][];
    slots = new int[keyCount];
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      boolean isLong = longKeys && keyIndex % LONG_KEY_INTERVAL == 1;
      int length = isLong ? Limits.MAX_KEY_BYTES : USUAL_KEY_BYTES;
      keys[keyIndex] = ByteBuffer.allocate(length).putShort((short) keyIndex).array();
      slots[keyIndex] = Slots.computeSlot(keys[keyIndex]);
    }
  }

  public static int decodeKeyIndex(byte[] buffer, int offset) {
    return (buffer[offset] & 0xff) << 8 | (buffer[offset + 1] & 0xff);
  }

  public static int decodeKeyIndex(byte[] key) {
    return decodeKeyIndex(key, 0);
  }

  public int getKeyCount() {
    return keys.length;
  }

  public byte[] getKey(int keyIndex) {
    return keys[keyIndex];
  }

  public int getSlot(int keyIndex) {
    return slots[keyIndex];
  }
}
