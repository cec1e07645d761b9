package dev.currant.core.wire;

/** The parts of a packet. After the {@link PacketHeader}, each starts with its code. */
public enum Section {
  STATUS(0),
  STREAM_ACK(1),
  WATERMARK(2),
  SEGMENT(3),
  QUORUM_REQUEST(4),
  QUORUM_REPLY(5),
  /** The id of a stream that the receiver cannot decode, and that must be replaced. */
  STREAM_RESET(6),
  PURGE_STEP(7),
  /** As {@link #SEGMENT}, with the XOR of that segment and two earlier ones. */
  SEGMENT_PARITY(8),
  SEQUENCER_STATUS(16),
  HOLD_REPORT(9);

  private static final Section[] SECTIONS = values();

  private final byte code;

  Section(int code) {
    this.code = (byte) code;
  }

  byte getCode() {
    return code;
  }

  public static Section decodeSection(byte code) {
    for (Section section : SECTIONS) {
      if (section.code == code) {
        return section;
      }
    }
    throw new IllegalArgumentException("section code " + code + " is unknown");
  }
}
