package dev.currant.core.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One decoded {@link Section} of a packet. */
public sealed interface PacketSection
    permits CongestionNotice,
        DeadlineClockReport,
        DiskReport,
        HoldReport,
        PeerStatus,
        PurgeStep,
        SequencerStatus,
        StreamAck,
        Watermark,
        PacketSection.Segment,
        PacketSection.Parity,
        PacketSection.StreamReset,
        PacketSection.QuorumRequest,
        PacketSection.QuorumReply {
  /** Bytes of a stream, or their {@link Section#SEGMENT_PARITY}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Segment(int streamId, long number, boolean isParity, byte[] data)
      implements PacketSection {
    private static Segment decodeFrom(ByteBuffer buffer, boolean isParity) {
      return new Segment(
          buffer.getInt(), buffer.getLong(), isParity, EntryRecord.decodeBytes(buffer));
    }
  }

  /** See {@link Section#WINDOW_PARITY}. Its header is as long as a {@link Segment}'s. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Parity(int streamId, ParityWindow window, byte[] data) implements PacketSection {
    public void encodeTo(ByteBuffer buffer) {
      buffer.putInt(streamId).putLong(window.firstNumber());
      buffer.put((byte) window.segmentCount()).put((byte) window.rowIndex());
      buffer.putChar((char) data.length).put(data);
    }

    private static Parity decodeFrom(ByteBuffer buffer) {
      int streamId = buffer.getInt();
      ParityWindow window = new ParityWindow(buffer.getLong(), buffer.get(), buffer.get());
      byte[] data = new byte[buffer.getChar()];
      buffer.get(data);
      return new Parity(streamId, window, data);
    }
  }

  /** See {@link Section#STREAM_RESET}. */
  record StreamReset(int streamId) implements PacketSection {}

  /**
   * Asks for the highest version of {@code key}, and for its value above {@code knownVersion}. The
   * receiver first reserves the key for {@code reservedStamp}, unless that is 0.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record QuorumRequest(long id, long knownVersion, long reservedStamp, int slotEpoch, byte[] key)
      implements PacketSection {}

  /**
   * The answer to the {@link QuorumRequest} with the same {@code id}.
   *
   * @param slotEpoch the last move of the key's slot that the sender had committed when it looked
   *     up its vote
   * @param expiryBound the sender's {@code ExpiryBound}
   */
  record QuorumReply(long id, int slotEpoch, EntryRecord record, long expiryBound)
      implements PacketSection {
    private static QuorumReply decodeFrom(long expiryBound, ByteBuffer buffer) {
      return new QuorumReply(
          buffer.getLong(), buffer.getInt(), EntryRecord.decodeFrom(buffer), expiryBound);
    }
  }

  /**
   * Decodes the rest of {@code buffer}, and changes no other state.
   *
   * @throws IllegalArgumentException if a section is malformed
   * @throws java.nio.BufferUnderflowException if the packet is truncated
   */
  static List<PacketSection> decodeSections(ByteBuffer buffer) {
    List<PacketSection> sections = new ArrayList<>();
    while (buffer.hasRemaining()) {
      Section section = Section.decodeSection(buffer.get());
      if (section == null) {
        int bodyBytes = Short.toUnsignedInt(buffer.getShort());
        buffer.position(buffer.position() + bodyBytes);
        continue;
      }
      sections.add(
          switch (section) {
            case STATUS -> PeerStatus.decodeFrom(buffer);
            case HOLD_REPORT -> HoldReport.decodeFrom(buffer);
            case DEADLINE_CLOCK_REPORT -> DeadlineClockReport.decodeFrom(buffer);
            case CONGESTION_NOTICE -> CongestionNotice.decodeFrom(buffer);
            case DISK_REPORT -> DiskReport.decodeFrom(buffer);
            case SEQUENCER_STATUS -> SequencerStatus.decodeFrom(buffer);
            case STREAM_ACK -> StreamAck.decodeFrom(buffer);
            case WATERMARK -> Watermark.decodeFrom(buffer, /* hasExpiry= */ false);
            case WATERMARK_WITH_EXPIRY -> Watermark.decodeFrom(buffer, /* hasExpiry= */ true);
            case SEGMENT -> Segment.decodeFrom(buffer, /* isParity= */ false);
            case SEGMENT_PARITY -> Segment.decodeFrom(buffer, /* isParity= */ true);
            case WINDOW_PARITY -> Parity.decodeFrom(buffer);
            case PURGE_STEP -> PurgeStep.decodeFrom(buffer);
            case STREAM_RESET -> new StreamReset(buffer.getInt());
            case QUORUM_REQUEST ->
                new QuorumRequest(
                    buffer.getLong(),
                    buffer.getLong(),
                    buffer.getLong(),
                    buffer.getInt(),
                    EntryRecord.decodeBytes(buffer));
            case QUORUM_REPLY -> QuorumReply.decodeFrom(/* expiryBound= */ 0, buffer);
            case QUORUM_REPLY_WITH_EXPIRY -> QuorumReply.decodeFrom(buffer.getLong(), buffer);
          });
    }
    return sections;
  }
}
