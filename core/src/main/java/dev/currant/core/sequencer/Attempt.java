package dev.currant.core.sequencer;

import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.wire.AttemptRecord;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a group of updates, at the sequencer. It gets at most one outcome. */
final class Attempt {
  final AttemptRecord record;
  final List<Update> updates;
  final int senderIndex;
  final long deadlineNanos;

  /** Null for an attempt of the sequencer's own replica. */
  final @Nullable AttemptSender sender;

  private final BooleanSupplier withdrawalCheck;
  private final Consumer<OutcomeRecord> outcomeConsumer;
  private boolean hasOutcome;

  Attempt(
      AttemptRecord record,
      int senderIndex,
      @Nullable AttemptSender sender,
      BooleanSupplier withdrawalCheck,
      Consumer<OutcomeRecord> outcomeConsumer,
      long nowNanos) {
    this.record = record;
    this.updates = UpdateCodec.decodeUpdates(ByteBuffer.wrap(record.updates()));
    this.senderIndex = senderIndex;
    this.sender = sender;
    this.withdrawalCheck = withdrawalCheck;
    this.deadlineNanos = nowNanos + record.timeoutNanos();
    this.outcomeConsumer = outcomeConsumer;
  }

  /** Returns whether an earlier attempt of the request may be in a result. */
  boolean isRetry() {
    return record.firstAfterClock() != 0;
  }

  /** Returns whether the attempt only asks for a result, whatever its value. */
  boolean isRewrite() {
    return updates.isEmpty();
  }

  boolean hasOnlyIncrements() {
    for (Update update : updates) {
      if (!(update instanceof Update.Increment)) {
        return false;
      }
    }
    return true;
  }

  /** Refuses the attempt if its client no longer waits for it, and returns whether it did. */
  boolean refuseIfWithdrawn() {
    boolean isWithdrawn = withdrawalCheck.getAsBoolean();
    if (isWithdrawn) {
      sendRefusal(ErrorDetails.ABANDONED_WRITE);
    }
    return isWithdrawn;
  }

  void sendReplies(byte[] replies, long version, long dueNanos) {
    sendOutcome(
        new OutcomeRecord(
            record.attemptId(), OutcomeRecord.Kind.ANSWERED, version, dueNanos, replies));
  }

  void sendFailure(OutcomeRecord.Kind kind, long version, String message) {
    sendOutcome(OutcomeRecord.createFailure(record.attemptId(), kind, version, message));
  }

  void sendRefusal(String message) {
    sendFailure(OutcomeRecord.Kind.REFUSED, /* version= */ 0, message);
  }

  /** Reports the failure of a step that precedes the result. */
  void sendRefusal(ErrorCode code, String message) {
    sendFailure(
        code == ErrorCode.BUSY ? OutcomeRecord.Kind.BUSY : OutcomeRecord.Kind.REFUSED,
        /* version= */ 0,
        message);
  }

  private void sendOutcome(OutcomeRecord outcome) {
    if (!hasOutcome) {
      hasOutcome = true;
      outcomeConsumer.accept(outcome);
    }
  }

  static int countUpdates(List<Attempt> attempts) {
    int updateCount = 0;
    for (Attempt attempt : attempts) {
      updateCount += attempt.updates.size();
    }
    return updateCount;
  }

  static long findLastDeadline(List<Attempt> attempts) {
    long deadlineNanos = Long.MIN_VALUE;
    for (Attempt attempt : attempts) {
      deadlineNanos = Math.max(deadlineNanos, attempt.deadlineNanos);
    }
    return deadlineNanos;
  }
}
