package dev.currant.core.move;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * What one shard of a move tells the other's voters. Messages are repeated, and may be lost, late
 * or from a process that has ended.
 */
public sealed interface MoveMessage {
  /**
   * From a source voter.
   *
   * @param clock its hybrid clock
   * @param releaseClock its clock when the release was acknowledged, or 0
   */
  record SourceStatus(MoveState state, long clock, long releaseClock) implements MoveMessage {}

  /**
   * From a destination member.
   *
   * @param writeQuorum the destination's, which may differ from the source's
   * @param following whether it lacks only the latest changes
   * @param completeAttempt the last attempt whose final rows are on its disk, or 0
   * @param lossSequence the source's, under which it got those rows
   * @param hasFinalRows whether it has received those of any attempt, or knows of a commit
   * @param readable whether {@link MovePhase#READABLE} was acknowledged
   * @param open whether {@link MovePhase#OPEN} is committed
   * @param expiryFloor see {@link ExpiryHistory#floor}
   */
  record DestinationStatus(
      int epoch,
      int memberId,
      int writeQuorum,
      boolean following,
      int completeAttempt,
      int lossSequence,
      boolean hasFinalRows,
      boolean readable,
      boolean open,
      long expiryFloor)
      implements MoveMessage {
    public boolean isCompleteFor(int attempt, int sourceLossSequence) {
      return completeAttempt == attempt && lossSequence == sourceLossSequence;
    }
  }

  default byte[] encodeMessage() {
    return Encoder.encodeValue(this, MoveMessage::encodeTo);
  }

  private void encodeTo(DataOutput output) throws IOException {
    output.writeBoolean(this instanceof SourceStatus);
    switch (this) {
      case SourceStatus status -> {
        output.writeLong(status.clock());
        output.writeLong(status.releaseClock());
        status.state().encodeTo(output);
      }
      case DestinationStatus status -> {
        output.writeInt(status.epoch());
        output.writeInt(status.memberId());
        output.writeInt(status.writeQuorum());
        output.writeBoolean(status.following());
        output.writeInt(status.completeAttempt());
        output.writeInt(status.lossSequence());
        output.writeBoolean(status.hasFinalRows());
        output.writeBoolean(status.readable());
        output.writeBoolean(status.open());
        if (status.expiryFloor() != 0) {
          output.writeLong(status.expiryFloor());
        }
      }
    }
  }

  static MoveMessage decodeFrom(ByteBuffer input) {
    if (input.get() != 0) {
      long clock = input.getLong();
      long releaseClock = input.getLong();
      return new SourceStatus(MoveState.decodeFrom(input), clock, releaseClock);
    }
    return new DestinationStatus(
        input.getInt(),
        input.getInt(),
        input.getInt(),
        input.get() != 0,
        input.getInt(),
        input.getInt(),
        input.get() != 0,
        input.get() != 0,
        input.get() != 0,
        input.hasRemaining() ? input.getLong() : 0);
  }
}
