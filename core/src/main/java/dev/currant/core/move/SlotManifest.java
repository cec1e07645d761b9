package dev.currant.core.move;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Versions;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A disk's saved control rows, and what it holds of each slot. It is stored with the rows, and a
 * donor sends it ahead of them. Immutable.
 */
public final class SlotManifest {
  /** That of a disk which has seen no move. */
  public static final SlotManifest EMPTY =
      new SlotManifest(SlotRangeMap.createUniform(CopyMark.NEVER_MOVED), List.of());

  final SlotRangeMap<CopyMark> marks;
  final @Nullable MoveState state;
  private final long ballot;
  private final long openingVersion;
  private final boolean hasSlotsInTransit;
  private final List<Entry> controlRows;

  private SlotManifest(SlotRangeMap<CopyMark> marks, List<Entry> controlRows) {
    this.marks = marks;
    this.controlRows = List.copyOf(controlRows);
    MoveState savedState = null;
    long savedBallot = 0;
    long savedOpeningVersion = 0;
    for (Entry row : controlRows) {
      switch (ControlValue.decodeRow(row)) {
        case MoveState value -> {
          savedState = value;
          savedOpeningVersion = value.phase() == MovePhase.OPEN ? row.getVersion() : 0;
        }
        case ControlValue.Promise value -> savedBallot = value.ballot();
      }
    }
    this.state = savedState;
    this.ballot = savedBallot;
    this.openingVersion = savedOpeningVersion;
    this.hasSlotsInTransit = !marks.selectSlots(CopyMark::isInTransit).isEmpty();
  }

  /** Describes the source's rows of {@code move} to {@link SlotCopies#importRows}. */
  public static SlotManifest describeSource(SlotMove move, int lossSequence) {
    return describeSource(move, lossSequence, CopyMark.INCOMPLETE);
  }

  public static SlotManifest describeSource(SlotMove move, int lossSequence, int attempt) {
    return EMPTY.replaceMarks(
        EMPTY.marks.updateSlots(
            move.slots(), _ -> new CopyMark(move.epoch(), false, attempt, lossSequence)));
  }

  /**
   * Returns whether a copy is incomplete or not yet open. The disk then keeps all its tombstones.
   */
  public boolean hasSlotsInTransit() {
    return hasSlotsInTransit;
  }

  /** Returns whether a move whose handoff is after {@code clock} brought an owned slot. */
  public boolean hasHandoffAfter(long clock) {
    return state != null
        && state.fenceClock() > clock
        && !state
            .ownership()
            .selectSlots(owner -> owner.owned() && owner.handoffClock() > clock)
            .isEmpty();
  }

  /**
   * Returns whether the last step is an opening after {@code clock}. Unlike a handoff, it is
   * stamped in this shard's time.
   */
  boolean hasOpeningAfter(long clock) {
    return Versions.getStamp(openingVersion) > clock;
  }

  public List<Entry> getControlRows() {
    return controlRows;
  }

  /**
   * Returns whether a row from this shard's streams or logs belongs to a period of ownership that
   * has ended. Such a row is neither installed nor logged.
   */
  public boolean isObsolete(Entry row) {
    return !row.isControl() && isObsolete(row.getSlot(), row.getVersion());
  }

  boolean isObsolete(int slot, long version) {
    if (state == null) {
      return false;
    }
    SlotOwnership ownership = state.ownership().getValue(slot);
    return !ownership.owned() || Versions.getStamp(version) <= ownership.handoffClock();
  }

  /** Returns the slots whose rows this disk may take from a snapshot of {@code donor}. */
  public BitSet selectAcceptedSlots(SlotManifest donor) {
    return marks.combineWith(donor.marks, CopyMark::acceptsRowsOf).selectSlots(accepts -> accepts);
  }

  BitSet selectClearedSlots(SlotManifest earlier) {
    return marks
        .combineWith(earlier.marks, CopyMark::discardsRowsOf)
        .selectSlots(changed -> changed);
  }

  /** Returns the last attempt of {@code move} whose final rows the disk has in every slot, or 0. */
  public int getCompleteAttempt(SlotMove move) {
    CopyMark first = marks.getValue(move.slots().nextSetBit(0));
    boolean isUniform = !marks.selectSlots(mark -> !mark.equals(first)).intersects(move.slots());
    return isUniform && first.epoch() == move.epoch() ? first.attempt() : CopyMark.INCOMPLETE;
  }

  /**
   * Returns the attempt of the unfinished move {@code epoch} in the committed control row, or 0.
   */
  public int getCurrentAttempt(int epoch) {
    return state != null && state.getEpoch() == epoch && getSettledEpoch() < epoch
        ? state.attempt()
        : 0;
  }

  /** Returns the source's loss sequence of the copy of {@code move}, or 0 if there is no copy. */
  public int getLossSequence(SlotMove move) {
    return marks.getValue(move.slots().nextSetBit(0)).getLossSequence(move.epoch());
  }

  /** Returns the owned slots of which this disk lacks rows that a move brought. */
  BitSet selectIncompleteSlots(SlotRangeMap<SlotOwnership> ownership) {
    return marks
        .combineWith(ownership, (mark, owner) -> owner.owned() && !mark.isCompleteFor(owner))
        .selectSlots(incomplete -> incomplete);
  }

  /**
   * Returns a number that is equal on two disks of a shard only if they have opened and released
   * the same slots.
   */
  public int getSettledEpoch() {
    if (state == null) {
      return 0;
    }
    return state.getEpoch()
        - (state.phase() == MovePhase.RELEASED || state.phase() == MovePhase.OPEN ? 0 : 1);
  }

  SlotManifest replaceMarks(SlotRangeMap<CopyMark> changedMarks) {
    return new SlotManifest(changedMarks, controlRows);
  }

  /** Returns null unless {@code row} has a higher value than its register. */
  @Nullable SlotManifest addControlRow(Entry row) {
    ControlValue value = ControlValue.decodeRow(row);
    boolean isHigher =
        switch (value) {
          case MoveState next -> state == null || next.isAfter(state);
          case ControlValue.Promise promise -> promise.ballot() > ballot;
        };
    if (!isHigher) {
      return null;
    }
    List<Entry> rows = new ArrayList<>(controlRows);
    rows.removeIf(other -> ControlValue.decodeRow(other).getClass() == value.getClass());
    rows.add(row);
    return new SlotManifest(
        value instanceof MoveState next
            ? marks.combineWith(next.ownership(), CopyMark::settleMark)
            : marks,
        rows);
  }

  public byte[] encodeManifest() {
    return Encoder.encodeValue(this, SlotManifest::encodeTo);
  }

  private void encodeTo(DataOutput output) throws IOException {
    marks.encodeTo(output, CopyMark::encodeTo);
    output.writeByte(controlRows.size());
    for (Entry row : controlRows) {
      byte[] value = Objects.requireNonNull(row.getValue());
      output.writeLong(row.getVersion());
      output.writeInt(value.length);
      output.write(value);
    }
    marks.encodeTrailingField(output, CopyMark::lossSequence, /* isLast= */ true);
  }

  public static SlotManifest decodeFrom(ByteBuffer input) {
    SlotRangeMap<CopyMark> marks = SlotRangeMap.decodeFrom(input, CopyMark::decodeFrom);
    List<Entry> rows = new ArrayList<>();
    for (int count = input.get(); count > 0; count--) {
      long version = input.getLong();
      byte[] value = new byte[input.getInt()];
      input.get(value);
      rows.add(Entry.createControl(value, version));
    }
    return new SlotManifest(marks.decodeTrailingField(input, CopyMark::replaceLossSequence), rows);
  }
}
