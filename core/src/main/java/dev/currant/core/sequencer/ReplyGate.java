package dev.currant.core.sequencer;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.replication.Replicator;
import dev.currant.core.time.Times;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;

/**
 * Delays the replies of another voter until their row is visible here, since a session's token does
 * not make a read wait in its own region, and until the result's hold has ended. Owned by the
 * replica thread.
 */
final class ReplyGate {
  private final LocalReplica local;
  private final Replicator replicator;
  private final ReplicaReader reader;
  private final RowLookup rowLookup;
  private final RequestOptions options = new RequestOptions();

  ReplyGate(LocalReplica local, Replicator replicator, ReplicaReader reader) {
    this.local = local;
    this.replicator = replicator;
    this.reader = reader;
    this.rowLookup = new RowLookup(local, /* maxValueBytes= */ 0);
    options.confidence = 0;
    options.includesExpiredRows = true;
    options.renewsErrorBudget = false;
    options.maxValueBytes = 0;
  }

  /** Runs {@code onDone} once the replies may be sent, or after failing {@code request}. */
  void awaitRow(
      UpdateRequest request,
      Peer sequencer,
      OutcomeRecord outcome,
      Runnable onDone,
      long nowNanos) {
    long dueNanos =
        outcome.dueNanos() == Times.DISTANT_PAST
            ? nowNanos
            : sequencer.convertToLatest(outcome.dueNanos(), nowNanos);
    Runnable onVisible = () -> local.timers.scheduleAction(dueNanos, onDone);
    if (replicator.tryCommitEntry(outcome.version())
        || outcome.version() <= local.purgeBound.getCommittedBound()
        || rowLookup.hasCachedVersionFrom(request.key, outcome.version())) {
      onVisible.run();
      return;
    }
    options.sessionClock = sequencer.getHighestPacketClock();
    options.timeoutNanos = request.deadlineNanos - nowNanos;
    reader.beginPipeline();
    reader.readAsync(
        request.key,
        Slots.computeSlot(request.key),
        options,
        new RequestCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            onVisible.run();
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            request.reportFailure(ErrorCode.UNAVAILABLE, message);
            onDone.run();
          }
        });
  }
}
