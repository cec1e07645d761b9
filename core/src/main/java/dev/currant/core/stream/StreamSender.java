package dev.currant.core.stream;

import dev.currant.core.time.Times;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.ParityWindow;
import dev.currant.core.wire.Section;
import dev.currant.core.wire.StreamAck;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.StreamRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The sending end of one stream. Records are cut into numbered segments, which are kept until the
 * peer has applied them. Owned by the replica thread.
 */
public final class StreamSender {
  /** The most segments in flight. {@link StreamAck} encodes offsets within it in 16 bits. */
  static final int WINDOW_SEGMENTS = 32_768;

  private static final int SEGMENT_HEADER_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;
  private static final int SEGMENT_BYTES =
      PacketWriter.MAX_SEGMENT_SECTION_BYTES - SEGMENT_HEADER_BYTES - SegmentParity.TRAILER_BYTES;
  private static final int SEGMENT_OVERHEAD_BYTES = 64;
  private static final int MAX_RETRANSMISSION_SCAN = 4_096;
  private static final long REORDERING_NANOS = Times.MILLISECOND;

  /** A repeat waits this long for the pacer, since a burst is when a loss is most likely. */
  private static final long MAX_REPEAT_DELAY_NANOS = 40 * Times.MILLISECOND;

  private static final class Segment {
    final long number;
    final byte[] data;

    /** The time of the first transmission or the last retransmission; repeats do not count. */
    long lastSentNanos;

    long firstSentNanos;

    Segment(long number, byte[] data) {
      this.number = number;
      this.data = data;
    }
  }

  private record Repeat(Segment segment, long dueNanos) {}

  private final StreamIdentity identity;
  private final Pacer pacer;
  private final RecordPacker packer;
  private final ByteBuffer openSegment = ByteBuffer.allocate(SEGMENT_BYTES);

  /** Holds the segments from {@link #firstListedNumber}; applied ones are removed in bulk. */
  private final List<Segment> segments = new ArrayList<>();

  private final PriorityQueue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueNanos));
  private final ParitySchedule parities = new ParitySchedule();
  private List<StreamAck.Range> missingRanges = List.of();
  private long firstListedNumber;
  private long appliedCount;
  private long sentCount;
  private long bufferedBytes;
  private long unsentBytes;
  private long progressNanos = Times.DISTANT_PAST;

  public StreamSender(StreamIdentity identity, Pacer pacer, BlockCompressor compressor) {
    this.identity = identity;
    this.pacer = pacer;
    this.packer = new RecordPacker(compressor, this::appendBytes);
  }

  public StreamIdentity getIdentity() {
    return identity;
  }

  public long getBufferedBytes() {
    return bufferedBytes + countUnpackedSegments() * (SEGMENT_BYTES + SEGMENT_OVERHEAD_BYTES);
  }

  /** Returns how many whole segments the open block takes if it does not compress. */
  private long countUnpackedSegments() {
    return ((long) openSegment.position() + packer.getOpenBytes()) / SEGMENT_BYTES;
  }

  public long getUnsentBytes() {
    return unsentBytes + countUnpackedSegments() * SEGMENT_BYTES;
  }

  /** Returns when the stream last sent a new segment, or had none to send. */
  public long getProgressNanos() {
    return progressNanos;
  }

  /**
   * Returns when the peer's next segment was first sent if the peer reports it missing, or else the
   * distant future.
   */
  public long getBlockedSinceNanos() {
    return appliedCount < sentCount
            && !missingRanges.isEmpty()
            && missingRanges.getFirst().start() == appliedCount
        ? getSegment(appliedCount).firstSentNanos
        : Times.DISTANT_FUTURE;
  }

  /** Returns whether the peer has applied every appended record. */
  public boolean isDrained() {
    return bufferedBytes == 0 && openSegment.position() == 0 && packer.getOpenBytes() == 0;
  }

  public long getSentCount() {
    return sentCount;
  }

  public long getSegmentCount() {
    return firstListedNumber + segments.size();
  }

  public void appendRecord(StreamRecord record) {
    packer.addRecord(record);
  }

  /** Ends the open segment, so that {@link #getSegmentCount} covers every appended record. */
  public void sealSegment() {
    packer.closeBlock();
    closeSegment();
  }

  private void appendBytes(ByteBuffer source) {
    while (source.hasRemaining()) {
      if (!openSegment.hasRemaining()) {
        closeSegment();
      }
      int length = Math.min(source.remaining(), openSegment.remaining());
      openSegment.put(source.slice(source.position(), length));
      source.position(source.position() + length);
    }
  }

  private void closeSegment() {
    if (openSegment.position() > 0) {
      byte[] data = new byte[openSegment.position()];
      openSegment.flip().get(data).clear();
      segments.add(new Segment(getSegmentCount(), data));
      bufferedBytes += data.length + SEGMENT_OVERHEAD_BYTES;
      unsentBytes += data.length;
    }
  }

  public void receiveAck(StreamAck ack) {
    if (ack.streamId() != identity.streamId()
        || ack.appliedSegmentCount() < appliedCount
        || ack.appliedSegmentCount() > sentCount) {
      return;
    }
    for (; appliedCount < ack.appliedSegmentCount(); appliedCount++) {
      bufferedBytes -= getSegment(appliedCount).data.length + SEGMENT_OVERHEAD_BYTES;
    }
    missingRanges = ack.missingRanges();
    int removableCount = (int) (appliedCount - ParityWindow.MAX_SEGMENT_COUNT - firstListedNumber);
    if (8 * removableCount > segments.size()) {
      segments.subList(0, removableCount).clear();
      firstListedNumber += removableCount;
    }
  }

  /** Sends lost segments, parities, new segments and then copies, as far as the pacer allows. */
  public void sendSegments(PacketWriter writer, long nowNanos) {
    // Only a packet sent later that did arrive shows a loss; a timeout would mistake a queue for
    // one.
    retransmitSegments(writer, pacer.getEchoNanos() - REORDERING_NANOS, nowNanos);
    parities.sendParities(
        appliedCount,
        nowNanos - MAX_REPEAT_DELAY_NANOS,
        window -> trySendParity(window, writer, nowNanos));
    int parityGroupSize = pacer.redundancy.getParityGroupSize();
    long sendLimit = Math.min(getSegmentCount(), appliedCount + WINDOW_SEGMENTS);
    while (sentCount < sendLimit && trySend(getSegment(sentCount), writer, nowNanos)) {
      Segment segment = getSegment(sentCount++);
      segment.firstSentNanos = nowNanos;
      pacer.countNewSegment(SEGMENT_HEADER_BYTES + segment.data.length);
      unsentBytes -= segment.data.length;
      progressNanos = nowNanos;
      recordTransmission(segment, /* isRepeated= */ parityGroupSize == 0, nowNanos);
    }
    parities.addSentSegments(sentCount, parityGroupSize, nowNanos);
    if (unsentBytes == 0) {
      progressNanos = nowNanos;
    }
    while (!repeats.isEmpty() && repeats.element().dueNanos() <= nowNanos) {
      Repeat repeat = repeats.element();
      if (repeat.segment.number >= appliedCount
          && nowNanos - repeat.dueNanos < MAX_REPEAT_DELAY_NANOS
          && !trySendRepeat(repeat.segment, writer, nowNanos)) {
        return;
      }
      repeats.remove();
    }
  }

  private boolean trySendParity(ParityWindow window, PacketWriter writer, long nowNanos) {
    byte[] data = WindowParity.encodeParity(window, number -> getSegment(number).data);
    int bodyBytes = SEGMENT_HEADER_BYTES + data.length;
    if (!pacer.trySpend(bodyBytes, nowNanos)) {
      return false;
    }
    new PacketSection.Parity(identity.streamId(), window, data)
        .encodeTo(writer.beginSection(Section.WINDOW_PARITY, bodyBytes));
    return true;
  }

  private boolean trySendRepeat(Segment segment, PacketWriter writer, long nowNanos) {
    if (!pacer.redundancy.usesParity()) {
      return trySend(segment, writer, nowNanos);
    }
    byte[] parity = SegmentParity.encodeParity(segment.number, number -> getSegment(number).data);
    return trySendSection(Section.SEGMENT_PARITY, segment.number, parity, writer, nowNanos);
  }

  private void retransmitSegments(PacketWriter writer, long sentBeforeNanos, long nowNanos) {
    int scannedCount = 0;
    for (StreamAck.Range range : missingRanges) {
      pacer.recordGap(range.end() - range.start(), nowNanos);
      for (long number = range.start(); number < Math.min(range.end(), sentCount); number++) {
        if (++scannedCount > MAX_RETRANSMISSION_SCAN) {
          return;
        }
        Segment segment = getSegment(number);
        if (segment.lastSentNanos <= sentBeforeNanos) {
          if (!trySend(segment, writer, nowNanos)) {
            return;
          }
          recordTransmission(segment, /* isRepeated= */ true, nowNanos);
        }
      }
    }
  }

  private void recordTransmission(Segment segment, boolean isRepeated, long nowNanos) {
    segment.lastSentNanos = nowNanos;
    for (int index = 0; isRepeated && index < pacer.redundancy.getRepeatCount(); index++) {
      repeats.add(new Repeat(segment, nowNanos + pacer.redundancy.getRepeatDelayNanos(index)));
    }
  }

  private boolean trySend(Segment segment, PacketWriter writer, long nowNanos) {
    return trySendSection(Section.SEGMENT, segment.number, segment.data, writer, nowNanos);
  }

  private boolean trySendSection(
      Section section, long number, byte[] data, PacketWriter writer, long nowNanos) {
    int bodyBytes = SEGMENT_HEADER_BYTES + data.length;
    if (!pacer.trySpend(bodyBytes, nowNanos)) {
      return false;
    }
    writer
        .beginSection(section, bodyBytes)
        .putInt(identity.streamId())
        .putLong(number)
        .putInt(data.length)
        .put(data);
    return true;
  }

  private Segment getSegment(long number) {
    return segments.get((int) (number - firstListedNumber));
  }
}
