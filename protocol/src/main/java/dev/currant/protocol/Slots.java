package dev.currant.protocol;

/** Maps keys to slots as Redis Cluster does: CRC16/XMODEM of the key or its hash tag. */
public final class Slots {
  public static final int SLOT_COUNT = 16_384;

  private static final char[] CRC_TABLE = buildCrcTable();

  private Slots() {}

  public static int computeSlot(byte[] key) {
    return computeSlot(key, 0, key.length);
  }

  public static int computeSlot(byte[] buffer, int offset, int length) {
    int start = offset;
    int end = offset + length;
    int openIndex = findByte(buffer, start, end, '{');
    if (openIndex >= 0) {
      int closeIndex = findByte(buffer, openIndex + 1, end, '}');
      if (closeIndex > openIndex + 1) {
        start = openIndex + 1;
        end = closeIndex;
      }
    }
    int crc = 0;
    for (int index = start; index < end; index++) {
      crc = (crc << 8) ^ CRC_TABLE[((crc >>> 8) ^ buffer[index]) & 0xff];
    }
    return crc & (SLOT_COUNT - 1);
  }

  private static int findByte(byte[] buffer, int start, int end, char target) {
    for (int index = start; index < end; index++) {
      if (buffer[index] == target) {
        return index;
      }
    }
    return -1;
  }

  private static char[] buildCrcTable() {
    char[] table = new char[256];
    for (int index = 0; index < table.length; index++) {
      int crc = index << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc & 0x8000) != 0 ? (crc << 1) ^ 0x1021 : crc << 1;
      }
      table[index] = (char) crc;
    }
    return table;
  }
}
