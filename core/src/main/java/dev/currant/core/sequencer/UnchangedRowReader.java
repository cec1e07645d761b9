package dev.currant.core.sequencer;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.core.update.HashIndex;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers the attempts that change nothing from a quorum read, without a result. The row must be
 * settled, so that no later read without a token returns an older one. Owned by the replica thread.
 */
final class UnchangedRowReader {
  private final LocalReplica local;
  private final ReplicaReader reader;
  private final ResultWindow window;
  private final Consumer<Attempt> changeConsumer;
  private final RequestOptions options = new RequestOptions();
  private long readBytes;

  /** {@code changeConsumer} gets the attempts that the row does not decide after all. */
  UnchangedRowReader(
      LocalReplica local,
      ReplicaReader reader,
      ResultWindow window,
      Consumer<Attempt> changeConsumer) {
    this.window = window;
    this.local = local;
    this.reader = reader;
    this.changeConsumer = changeConsumer;
    options.quorum = true;
    options.includesExpiredRows = true;
    options.awaitsOwnWrites = true;
    options.renewsErrorBudget = false;
  }

  /** Returns the expected size of the rows of the reads in progress. */
  long getReadBytes() {
    return readBytes;
  }

  /**
   * Starts the read for {@code attempts}.
   *
   * @param baseVersion the highest entry that an earlier write can have left, or {@link
   *     Long#MAX_VALUE} if unknown. A lower row answers only {@link BatchEvaluator#isOutdated}
   *     attempts.
   */
  void answerAttempts(
      byte[] key, int slot, int rowBytes, long baseVersion, List<Attempt> attempts, long nowNanos) {
    Read read = new Read(key, slot, rowBytes, baseVersion, attempts);
    readBytes += rowBytes;
    options.timeoutNanos = read.deadlineNanos - nowNanos;
    reader.beginPipeline();
    reader.readAsync(key, slot, options, read);
  }

  private final class Read implements RequestCallback<ReadResult> {
    private final byte[] key;
    private final int slot;
    private final int rowBytes;
    private final long baseVersion;
    private final List<Attempt> attempts;
    private final long deadlineNanos;

    Read(byte[] key, int slot, int rowBytes, long baseVersion, List<Attempt> attempts) {
      this.key = key;
      this.slot = slot;
      this.rowBytes = rowBytes;
      this.baseVersion = baseVersion;
      this.attempts = attempts;
      this.deadlineNanos = Attempt.findLastDeadline(attempts);
    }

    @Override
    public void onSuccess(ReadResult result) {
      Entry row = result.row.toEntry(key);
      reader.awaitSettledRow(
          key,
          slot,
          result.row,
          VersionSelector.NEWEST_VERSION,
          deadlineNanos - local.getNowNanos(),
          () -> sendReplies(row),
          this::onFailure);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      readBytes -= rowBytes;
      attempts.forEach(attempt -> attempt.sendRefusal(code, message));
    }

    private void sendReplies(Entry row) {
      readBytes -= rowBytes;
      BatchEvaluator evaluator =
          new BatchEvaluator(
              local.expiryBound.finalizeIfCovered(row),
              /* purgeBound= */ 0,
              local.clock.readClock(),
              local,
              HashIndex::new);
      for (Attempt attempt : attempts) {
        List<UpdateReply> replies = evaluator.evaluateIfUnchanged(attempt);
        if (replies == null || (row.getVersion() < baseVersion && !evaluator.isOutdated(attempt))) {
          changeConsumer.accept(attempt);
        } else if (attempt.tryChargeReplies(window, evaluator.getStringBytes())) {
          attempt.sendReplies(
              UpdateCodec.encodeReplies(evaluator.answerUnchanged(attempt, window)),
              row.getVersion(),
              Times.DISTANT_PAST);
        }
      }
    }
  }
}
