package dev.currant.core.wire;

import org.jspecify.annotations.Nullable;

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
  HOLD_REPORT(9),
  SEQUENCER_STATUS(16),
  DISK_REPORT(20),
  /** A linear combination of the segments of a {@link ParityWindow}. From feature level 2. */
  WINDOW_PARITY(30),
  /** A {@link #WATERMARK}, and then its {@link ExpiryPromise}. From feature level 3. */
  WATERMARK_WITH_EXPIRY(40),
  /** The sender's expiry bound, and then a {@link #QUORUM_REPLY}. From feature level 3. */
  QUORUM_REPLY_WITH_EXPIRY(41),
  DEADLINE_CLOCK_REPORT(70),
  CONGESTION_NOTICE(75);

  /**
   * A section with this code or a higher one continues with an unsigned 16-bit length. A release
   * that does not know it skips it, so advisory data needs no feature level.
   */
  private static final int FIRST_OPTIONAL_CODE = 64;

  private static final Section[] SECTIONS = values();

  private final byte code;

  Section(int code) {
    this.code = (byte) code;
  }

  byte getCode() {
    return code;
  }

  /** Returns null for an optional section of a later release. */
  public static @Nullable Section decodeSection(byte code) {
    for (Section section : SECTIONS) {
      if (section.code == code) {
        return section;
      }
    }
    if (code >= FIRST_OPTIONAL_CODE) {
      return null;
    }
    throw new IllegalArgumentException("section code " + code + " is unknown");
  }
}
