package dev.currant.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A reader's progress through the changes of a cluster. A pass reads the ranges in order of slot.
 * See journal/changes-feed.md.
 *
 * @param rangeIndex the range that the next request reads
 * @param otherPositions how far this pass has read that range in other replicas' logs, newest first
 */
public record ChangeCursor(
    List<Range> ranges, int rangeIndex, List<ChangePosition> otherPositions) {
  /** The text of a cursor that starts at its first use. */
  public static final String NOW = "NOW";

  private static final byte FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 1 + Integer.BYTES + Character.BYTES;
  private static final int CHECKED_OFFSET = 1 + Integer.BYTES;

  /**
   * The slots from {@code firstSlot} up to but excluding {@code endSlot}.
   *
   * @param epoch that of the move which brought them to the shard that {@code position} refers to,
   *     or 0
   */
  public record Range(int firstSlot, int endSlot, int epoch, ChangePosition position) {
    public Range withPosition(int newEpoch, ChangePosition newPosition) {
      return new Range(firstSlot, endSlot, newEpoch, newPosition);
    }
  }

  /**
   * Parses the result of {@link #formatCursor}, or {@link #NOW}.
   *
   * @throws IllegalArgumentException if {@code text} is no cursor of this cluster
   */
  public static ChangeCursor parseCursor(
      String text, String clusterId, IntUnaryOperator shardBySlot) {
    if (text.strip().equalsIgnoreCase(NOW)) {
      return createInitialCursor(shardBySlot);
    }
    try {
      return decodeCursor(Base64.getUrlDecoder().decode(text.strip()), clusterId);
    } catch (IllegalArgumentException | BufferUnderflowException exception) {
      throw new IllegalArgumentException(
          "the cursor is malformed or belongs to another cluster", exception);
    }
  }

  public String formatCursor(String clusterId) {
    byte[] bytes =
        new byte
            [HEADER_BYTES
                + ranges.size() * (Character.BYTES + Integer.BYTES + ChangePosition.ENCODED_BYTES)
                + otherPositions.size() * ChangePosition.ENCODED_BYTES];
    ByteBuffer buffer =
        ByteBuffer.wrap(bytes).put(FORMAT_VERSION).putInt(0).putChar((char) rangeIndex);
    ranges.forEach(
        range ->
            range
                .position()
                .encodeTo(buffer.putChar((char) range.endSlot()).putInt(range.epoch())));
    otherPositions.forEach(position -> position.encodeTo(buffer));
    buffer.putInt(1, computeChecksum(bytes, clusterId));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public Range getCurrentRange() {
    return ranges.get(rangeIndex);
  }

  /** Returns where the replica with {@code logId} continues the current range. */
  public ChangePosition findPosition(long logId) {
    ChangePosition current = getCurrentRange().position();
    if (current.logId() == logId) {
      return current;
    }
    long sinceClock = current.sinceClock();
    for (ChangePosition other : otherPositions) {
      if (other.logId() == logId && other.batchClock() > sinceClock) {
        return new ChangePosition(
            sinceClock,
            logId,
            other.batchClock(),
            other.batchOffset(),
            other.entryCount(),
            other.endClock());
      }
    }
    return new ChangePosition(
        sinceClock, logId, sinceClock, 0, Integer.MAX_VALUE, findEndClock(logId));
  }

  /** A pass whose end moved with each change of replica would not end under a steady load. */
  private long findEndClock(long logId) {
    return otherPositions.stream()
        .filter(other -> other.logId() == logId)
        .mapToLong(ChangePosition::endClock)
        .findFirst()
        .orElse(0);
  }

  /** Returns the cursor with the current range divided, so that it ends at {@code endSlot}. */
  public ChangeCursor splitCurrentRange(int endSlot) {
    Range range = getCurrentRange();
    if (endSlot == range.endSlot()) {
      return this;
    }
    List<Range> newRanges = new ArrayList<>(ranges);
    newRanges.set(rangeIndex, new Range(endSlot, range.endSlot(), range.epoch(), range.position()));
    newRanges.add(
        rangeIndex, new Range(range.firstSlot(), endSlot, range.epoch(), range.position()));
    return new ChangeCursor(newRanges, rangeIndex, otherPositions);
  }

  /** Returns the cursor after a page that turned the current range into {@code range}. */
  public ChangeCursor advanceCursor(Range range) {
    List<Range> newRanges = new ArrayList<>(ranges);
    newRanges.set(rangeIndex, range);
    if (range.position().isPassComplete()) {
      return new ChangeCursor(newRanges, (rangeIndex + 1) % ranges.size(), List.of());
    }
    return new ChangeCursor(
        newRanges,
        rangeIndex,
        Stream.concat(Stream.of(getCurrentRange().position()), otherPositions.stream())
            .filter(other -> !other.isPassComplete() && other.logId() != range.position().logId())
            .limit(range.epoch() == getCurrentRange().epoch() ? Limits.MAX_MEMBER_COUNT : 0)
            .toList());
  }

  public boolean isPassComplete() {
    return rangeIndex == 0 && getCurrentRange().position().isPassComplete();
  }

  private static ChangeCursor createInitialCursor(IntUnaryOperator shardBySlot) {
    List<Range> ranges = new ArrayList<>();
    int firstSlot = 0;
    for (int slot = 1; slot <= Slots.SLOT_COUNT; slot++) {
      if (slot == Slots.SLOT_COUNT
          || shardBySlot.applyAsInt(slot) != shardBySlot.applyAsInt(firstSlot)) {
        ranges.add(new Range(firstSlot, slot, 0, ChangePosition.NOW));
        firstSlot = slot;
      }
    }
    return new ChangeCursor(ranges, 0, List.of());
  }

  private static ChangeCursor decodeCursor(byte[] bytes, String clusterId) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (buffer.get() != FORMAT_VERSION || buffer.getInt() != computeChecksum(bytes, clusterId)) {
      throw new IllegalArgumentException("wrong format version or checksum");
    }
    int rangeIndex = buffer.getChar();
    List<Range> ranges = new ArrayList<>();
    int firstSlot = 0;
    while (firstSlot != Slots.SLOT_COUNT) {
      int endSlot = buffer.getChar();
      if (endSlot <= firstSlot) {
        throw new IllegalArgumentException("endSlot " + endSlot + " does not exceed " + firstSlot);
      }
      ranges.add(new Range(firstSlot, endSlot, buffer.getInt(), ChangePosition.decodeFrom(buffer)));
      firstSlot = endSlot;
    }
    if (rangeIndex >= ranges.size()) {
      throw new IllegalArgumentException("rangeIndex " + rangeIndex + " is past the last range");
    }
    List<ChangePosition> otherPositions = new ArrayList<>();
    while (buffer.hasRemaining()) {
      otherPositions.add(ChangePosition.decodeFrom(buffer));
    }
    return new ChangeCursor(ranges, rangeIndex, otherPositions);
  }

  private static int computeChecksum(byte[] bytes, String clusterId) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId.getBytes(UTF_8));
    checksum.update(bytes, CHECKED_OFFSET, bytes.length - CHECKED_OFFSET);
    return (int) checksum.getValue();
  }
}
