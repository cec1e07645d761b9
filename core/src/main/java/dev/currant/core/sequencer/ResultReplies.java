package dev.currant.core.sequencer;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.sequencer.ReceiptTable.Answer;
import dev.currant.core.time.Times;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.protocol.ErrorCode;
import java.util.List;

/**
 * Sends a batch's replies, failed conditions too, once its result is acknowledged. Those for a peer
 * travel during the hold of the committed result, and the peer waits for its end. Owned by the
 * replica thread.
 */
final class ResultReplies implements RequestCallback<Long> {
  private final LocalReplica local;
  private final PeerSet peers;
  private final long version;
  private final List<Answer> answers;
  private int senderMask;

  ResultReplies(LocalReplica local, PeerSet peers, long version, List<Answer> answers) {
    this.local = local;
    this.peers = peers;
    this.version = version;
    this.answers = answers;
    for (Answer answer : answers) {
      senderMask |= 1 << answer.attempt().senderIndex;
    }
  }

  /** Each peer's replies leave as late as possible, since another vote can shorten the hold. */
  @Override
  public void observeAcknowledgementTime(long dueNanos) {
    for (Peer peer : peers) {
      if ((senderMask & (1 << peer.index)) != 0) {
        local.timers.scheduleAction(
            dueNanos - peer.getRoundTripNanos() / 2 - local.batchIntervalNanos,
            () -> sendReplies(1 << peer.index, dueNanos));
      }
    }
  }

  @Override
  public void onSuccess(Long resultVersion) {
    sendReplies(senderMask, Times.DISTANT_PAST);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    answers.forEach(
        answer -> answer.attempt().sendFailure(OutcomeRecord.Kind.UNCONFIRMED, version, message));
  }

  private void sendReplies(int receiverMask, long dueNanos) {
    int unansweredMask = senderMask & receiverMask;
    senderMask &= ~receiverMask;
    for (Answer answer : answers) {
      if ((unansweredMask & (1 << answer.attempt().senderIndex)) != 0) {
        answer.attempt().sendReplies(answer.replies(), version, dueNanos);
      }
    }
  }
}
