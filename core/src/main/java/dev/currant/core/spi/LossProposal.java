package dev.currant.core.spi;

import java.nio.ByteBuffer;

/**
 * The last attempt to agree on the {@link LossRecord} of a forced recovery. The record takes effect
 * once every voter that it does not exclude has accepted it.
 *
 * @param number counts the attempts
 * @param undecidedVoterMask one bit per asked voter that is not known to have accepted
 * @param record {@link LossRecord#NONE} once the attempt is rejected or withdrawn
 * @param withdrawnSequence the highest sequence of a withdrawn record, which a missing voter may
 *     have put into effect
 */
public record LossProposal(
    int number, int undecidedVoterMask, LossRecord record, int withdrawnSequence) {
  public static final LossProposal NONE = new LossProposal(0, 0, LossRecord.NONE, 0);
  static final int ENCODED_BYTES = 2 * Integer.BYTES + 1 + LossRecord.ENCODED_BYTES;

  public boolean isOpen() {
    return undecidedVoterMask != 0;
  }

  public boolean awaitsVoter(int voterIndex) {
    return (undecidedVoterMask & (1 << voterIndex)) != 0;
  }

  public LossProposal addAcceptance(int voterIndex) {
    return new LossProposal(
        number, undecidedVoterMask & ~(1 << voterIndex), record, withdrawnSequence);
  }

  public LossProposal rejectRecord() {
    return new LossProposal(number, 0, LossRecord.NONE, withdrawnSequence);
  }

  public LossProposal withdrawRecord() {
    return new LossProposal(
        number, 0, LossRecord.NONE, Math.max(withdrawnSequence, record.sequence()));
  }

  /** Two different records with one {@code number} reject each other. */
  LossProposal mergeProposal(LossProposal other) {
    LossProposal newest = number >= other.number ? this : other;
    LossProposal merged =
        new LossProposal(
            newest.number,
            number == other.number
                ? undecidedVoterMask & other.undecidedVoterMask
                : newest.undecidedVoterMask,
            newest.record,
            Math.max(withdrawnSequence, other.withdrawnSequence));
    return number == other.number && !record.equals(other.record) ? merged.rejectRecord() : merged;
  }

  ByteBuffer encodeTo(ByteBuffer buffer) {
    return record
        .encodeTo(buffer.putInt(number).put((byte) undecidedVoterMask))
        .putInt(withdrawnSequence);
  }

  static LossProposal decodeFrom(ByteBuffer buffer) {
    return new LossProposal(
        buffer.getInt(), buffer.get(), LossRecord.decodeFrom(buffer), buffer.getInt());
  }
}
