package dev.currant.core.stream;

import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.ParityWindow;
import dev.currant.core.wire.StreamAck;
import dev.currant.core.wire.StreamRecord;
import dev.currant.core.wire.Watermark;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one stream. It delivers records in order, and a watermark only after every
 * record before it. Owned by the replica thread.
 */
public final class StreamReceiver {
  private static final int MAX_WAITING_WATERMARKS = 256;
  private static final int INITIAL_BUFFER_BYTES = 4_096;

  private final int streamId;

  /** The unapplied segments, and the applied ones that later parities contain. */
  private final Long2ObjectOpenHashMap<byte[]> segments = new Long2ObjectOpenHashMap<>();

  /** The parities that contain two or more missing segments. */
  private final Long2ObjectOpenHashMap<byte[]> parities = new Long2ObjectOpenHashMap<>();

  private final ParityDecoder parityDecoder = new ParityDecoder(this::receiveData);

  /** Start to exclusive end of each run of segments below {@link #knownCount} not yet received. */
  private final TreeMap<Long, Long> missingRanges = new TreeMap<>();

  private final ArrayDeque<Watermark> waitingWatermarks = new ArrayDeque<>();
  private ByteBuffer partialRecords = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);
  private long appliedCount;
  private long knownCount;
  private long newestWatermarkClock;

  public StreamReceiver(int streamId) {
    this.streamId = streamId;
  }

  public int getStreamId() {
    return streamId;
  }

  /** Takes ownership of the array in {@code segment}. */
  public void receiveSegment(PacketSection.Segment segment) {
    long number = segment.number();
    if (number < appliedCount || number >= appliedCount + StreamSender.WINDOW_SEGMENTS) {
      return;
    }
    if (segment.isParity()) {
      receiveParity(number, segment.data());
    } else {
      receiveData(number, segment.data());
    }
  }

  /** Takes ownership of {@code parity}. */
  public void receiveParity(ParityWindow window, byte[] parity) {
    if (window.endNumber() > appliedCount
        && window.endNumber() <= appliedCount + StreamSender.WINDOW_SEGMENTS) {
      markTransmitted(window.endNumber());
      if (!missingRanges.isEmpty()) {
        parityDecoder.addParity(window, parity, segments::get);
      }
    }
  }

  private void receiveData(long number, byte[] data) {
    if (number >= knownCount) {
      markTransmitted(number);
      knownCount = number + 1;
    } else if (!removeMissing(number)) {
      return;
    }
    segments.put(number, data);
    parityDecoder.addSegment(number, data);
    if (!parities.isEmpty()) {
      decodeParities(number);
    }
  }

  private void receiveParity(long number, byte[] parity) {
    markTransmitted(number + 1);
    if (!missingRanges.isEmpty()) {
      parities.put(number, parity);
      decodeParities(number);
    }
  }

  /** Decodes the parities that contain segment {@code firstNumber} or a segment decoded here. */
  private void decodeParities(long firstNumber) {
    LongArrayList changedNumbers = LongArrayList.of(firstNumber);
    while (!changedNumbers.isEmpty()) {
      long changedNumber = changedNumbers.popLong();
      for (int offset : SegmentParity.OFFSETS) {
        decodeParity(changedNumber + offset, changedNumbers);
      }
    }
  }

  private void decodeParity(long number, LongArrayList decodedNumbers) {
    int missingCount = 0;
    long missingNumber = 0;
    for (int offset : SegmentParity.OFFSETS) {
      if (number - offset >= appliedCount && !segments.containsKey(number - offset)) {
        missingCount++;
        missingNumber = number - offset;
      }
    }
    byte[] parity = missingCount > 1 ? null : parities.remove(number);
    if (parity != null && missingCount == 1) {
      byte[] data = SegmentParity.decodeSegment(parity, number, segments::get);
      if (data != null && removeMissing(missingNumber)) {
        segments.put(missingNumber, data);
        parityDecoder.addSegment(missingNumber, data);
        decodedNumbers.add(missingNumber);
      }
    }
  }

  public void receiveWatermark(Watermark watermark) {
    markTransmitted(
        Math.min(watermark.sentSegmentCount(), appliedCount + StreamSender.WINDOW_SEGMENTS));
    if (watermark.clock() == 0 || watermark.clock() < newestWatermarkClock) {
      return;
    }
    newestWatermarkClock = watermark.clock();
    if (waitingWatermarks.size() == MAX_WAITING_WATERMARKS) {
      waitingWatermarks.removeLast();
    }
    waitingWatermarks.add(watermark);
  }

  /** Delivers the records of the next segment, or returns false if it has not arrived. */
  public boolean applyNextSegment(Consumer<StreamRecord> recordConsumer) {
    byte[] data = segments.get(appliedCount);
    if (data == null) {
      return false;
    }
    segments.remove(appliedCount - ParityWindow.MAX_SEGMENT_COUNT);
    appliedCount++;
    if (partialRecords.remaining() < data.length) {
      partialRecords =
          ByteBuffer.allocate(2 * partialRecords.capacity()).put(partialRecords.flip());
    }
    partialRecords.put(data);
    if (hasWholeRecord(0, partialRecords.position())) {
      partialRecords.flip();
      do {
        deliverRecord(recordConsumer);
      } while (hasWholeRecord(partialRecords.position(), partialRecords.limit()));
      partialRecords.compact();
    }
    return true;
  }

  private void deliverRecord(Consumer<StreamRecord> recordConsumer) {
    int recordBytes = partialRecords.getInt();
    if (partialRecords.get(partialRecords.position()) != BlockCompressor.TAG) {
      recordConsumer.accept(StreamRecord.decodeFrom(partialRecords));
      return;
    }
    ByteBuffer block = BlockCompressor.decompressBlock(partialRecords, recordBytes);
    while (block.hasRemaining()) {
      block.getInt();
      recordConsumer.accept(StreamRecord.decodeFrom(block));
    }
  }

  /** Returns the newest watermark whose records are all delivered, once, or null. */
  public @Nullable Watermark takeReachedWatermark() {
    Watermark reached = null;
    while (!waitingWatermarks.isEmpty()
        && waitingWatermarks.element().segmentCount() <= appliedCount) {
      reached = waitingWatermarks.remove();
    }
    return reached;
  }

  public StreamAck createAck() {
    List<StreamAck.Range> ranges = new ArrayList<>();
    for (Map.Entry<Long, Long> range : missingRanges.entrySet()) {
      if (ranges.size() == StreamAck.MAX_RANGE_COUNT) {
        break;
      }
      ranges.add(new StreamAck.Range(range.getKey(), range.getValue()));
    }
    return new StreamAck(streamId, appliedCount, ranges);
  }

  private boolean hasWholeRecord(int start, int end) {
    if (end - start < Integer.BYTES) {
      return false;
    }
    int recordBytes = partialRecords.getInt(start);
    if (recordBytes <= 0 || recordBytes > StreamRecord.MAX_ENCODED_BYTES) {
      throw new IllegalStateException("stream record length " + recordBytes + " is out of range");
    }
    return end - start - Integer.BYTES >= recordBytes;
  }

  private void markTransmitted(long segmentCount) {
    if (segmentCount > knownCount) {
      Map.Entry<Long, Long> last = missingRanges.lastEntry();
      boolean adjacent = last != null && last.getValue() == knownCount;
      missingRanges.put(adjacent ? missingRanges.lastKey() : knownCount, segmentCount);
      knownCount = segmentCount;
    }
  }

  private boolean removeMissing(long number) {
    Map.Entry<Long, Long> range = missingRanges.floorEntry(number);
    if (range == null || range.getValue() <= number) {
      return false;
    }
    long start = range.getKey();
    long end = range.getValue();
    missingRanges.remove(start);
    if (start < number) {
      missingRanges.put(start, number);
    }
    if (number + 1 < end) {
      missingRanges.put(number + 1, end);
    }
    return true;
  }
}
