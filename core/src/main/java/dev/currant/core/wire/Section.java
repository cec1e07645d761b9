package dev.currant.core.wire;

/** The parts of a packet. After the {@link PacketHeader}, each starts with its ordinal. */
public enum Section {
  STATUS,
  STREAM_ACK,
  WATERMARK,
  SEGMENT,
  QUORUM_REQUEST,
  QUORUM_REPLY;

  private static final Section[] BY_ORDINAL = values();

  byte getCode() {
    return (byte) ordinal();
  }

  public static Section decodeSection(byte ordinal) {
    if (ordinal < 0 || ordinal >= BY_ORDINAL.length) {
      throw new IllegalArgumentException("section type " + ordinal + " is unknown");
    }
    return BY_ORDINAL[ordinal];
  }
}
