package dev.currant.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * A reader's progress through the changes of a cluster. A pass reads the ranges in order of slot.
 * See journal/changes-feed.md.
 *
 * @param rangeIndex the range that the next request reads
 */
public record ChangeCursor(List<Range> ranges, int rangeIndex) {
  /** The text of a cursor that starts at its first use. */
  public static final String NOW = "NOW";

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES + Character.BYTES;
  private static final int CHECKED_OFFSET = 1 + Integer.BYTES;

  /** The slots from {@code firstSlot} up to but excluding {@code endSlot}, all in one shard. */
  public record Range(int firstSlot, int endSlot, ChangePosition position) {}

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
        new byte[HEADER_BYTES + ranges.size() * (Character.BYTES + ChangePosition.ENCODED_BYTES)];
    ByteBuffer buffer =
        ByteBuffer.wrap(bytes).put(FORMAT_VERSION).putInt(0).putChar((char) rangeIndex);
    ranges.forEach(range -> range.position().encodeTo(buffer.putChar((char) range.endSlot())));
    buffer.putInt(1, computeChecksum(bytes, clusterId));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public Range getCurrentRange() {
    return ranges.get(rangeIndex);
  }

  /** Returns the cursor after a page of the current range that ended at {@code position}. */
  public ChangeCursor advanceCursor(ChangePosition position) {
    List<Range> newRanges = new ArrayList<>(ranges);
    Range current = getCurrentRange();
    newRanges.set(rangeIndex, new Range(current.firstSlot(), current.endSlot(), position));
    return new ChangeCursor(
        newRanges, position.isPassComplete() ? (rangeIndex + 1) % ranges.size() : rangeIndex);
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
        ranges.add(new Range(firstSlot, slot, ChangePosition.NOW));
        firstSlot = slot;
      }
    }
    return new ChangeCursor(ranges, 0);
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
      ranges.add(new Range(firstSlot, endSlot, ChangePosition.decodeFrom(buffer)));
      firstSlot = endSlot;
    }
    if (rangeIndex >= ranges.size()) {
      throw new IllegalArgumentException("rangeIndex " + rangeIndex + " is past the last range");
    }
    return new ChangeCursor(ranges, rangeIndex);
  }

  private static int computeChecksum(byte[] bytes, String clusterId) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId.getBytes(UTF_8));
    checksum.update(bytes, CHECKED_OFFSET, bytes.length - CHECKED_OFFSET);
    return (int) checksum.getValue();
  }
}
