package dev.currant.core.sequencer;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.sequencer.ReceiptTable.Answer;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.time.DeadlineClock;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.HashIndex;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.update.UpdateEvaluator;
import dev.currant.core.update.UpdateReply;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates attempts on one base. Each change gets a version of its own, and the last that of the
 * result.
 */
final class BatchEvaluator {
  static final String DEFERRAL_MESSAGE = "the key is about to expire";

  private static final long VERSION_STEP = Versions.REPLICA_INDEX_MASK + 1;

  private record Evaluation(Attempt attempt, List<UpdateReply> replies) {}

  private final Entry base;
  private final long purgeBound;
  private final long stamp;
  private final UpdateEvaluator evaluator;
  private final long shardLeadMillis;
  private final boolean recordsSkippedUpdates;

  /** Whether only one of the shard's time and the Unix time has passed the base's deadline. */
  private final boolean isExpiryUndecided;

  private final long deferralEndClock;
  private long lastVersion;
  private boolean isDeadlineFinal;
  private long finalLeadMillis;

  /** A {@code base} without a value has at least the version {@code purgeBound}, as in a read. */
  BatchEvaluator(
      Entry base,
      long purgeBound,
      long stamp,
      LocalReplica local,
      Function<byte[], HashIndex> hashIndexer) {
    DeadlineClock clock = local.deadlineClock;
    long nowNanos = local.getNowNanos();
    this.recordsSkippedUpdates = local.recordsSkippedUpdates();
    this.base = base;
    this.purgeBound = purgeBound;
    this.stamp = stamp;
    this.shardLeadMillis = clock.getShardLeadMillis(nowNanos);
    RowAttributes attributes = base.getAttributes();
    // The stamp decides, and not the time now: a write between the two may have replaced the base.
    boolean hasExpired = attributes.isExpiredAt(stamp, shardLeadMillis);
    long deadlineClock = attributes.getDeadlineClock(shardLeadMillis);
    long waitNanos =
        hasExpired
            ? clock.computeExpiryNanos(attributes.deadlineMillis(), deadlineClock) - nowNanos
            : 0;
    this.isExpiryUndecided =
        hasExpired
            ? waitNanos > 0
            : attributes.hasDeadline()
                && attributes.deadlineMillis() <= clock.getLatestUnixMillis(nowNanos);
    this.deferralEndClock =
        hasExpired ? local.clock.getClockAt(nowNanos) + waitNanos : deadlineClock;
    hasExpired &= !isExpiryUndecided;
    this.isDeadlineFinal = attributes.isDeadlineFinal() && !hasExpired;
    long unixMillis = clock.getLatestUnixMillis(nowNanos);
    if (isDeadlineFinal) {
      finalLeadMillis = attributes.finalLeadMillis();
    }
    if (attributes.hasDeadline() && !hasExpired) {
      unixMillis = Math.min(unixMillis, attributes.deadlineMillis() - 1);
    }
    KeyState state =
        new KeyState(
            base.getValue(),
            attributes.isHash(),
            hasExpired ? unixMillis : attributes.deadlineMillis(),
            attributes.sequence(),
            Math.max(
                hasExpired ? Versions.computeExpiredVersion(base.getVersion()) : base.getVersion(),
                purgeBound),
            base.getVersion() < purgeBound
                ? purgeBound
                : attributes.getBlindWriteVersion(base.getVersion()));
    this.evaluator = new UpdateEvaluator(state, stamp, unixMillis, hashIndexer);
    evaluator.setReachedUnixMillis(Math.min(unixMillis, clock.getUnixMillis(nowNanos)));
    this.lastVersion = stamp;
  }

  /** Returns the stamp that leaves one version for each update, up to {@code resultVersion}. */
  static long computeFirstStamp(List<Attempt> attempts, long resultVersion) {
    return resultVersion - VERSION_STEP * Attempt.countUpdates(attempts);
  }

  /**
   * Returns the version at which a chain of receipts continues. A purged delete of the key can have
   * any version up to the purge bound, and breaks the chain as every plain write does.
   */
  long getBaseVersion() {
    return Math.max(base.getVersion(), purgeBound);
  }

  /** See {@link UpdateEvaluator#getStringBytes}. */
  int getStringBytes() {
    return evaluator.getStringBytes();
  }

  /** Returns the replies to an attempt that needs no result, up to a read without room. */
  List<UpdateReply> answerUnchanged(Attempt attempt, ResultWindow window) {
    List<UpdateReply> replies = new ArrayList<>(attempt.updates.size());
    for (Update update : attempt.updates) {
      if (!tryChargeRead(attempt, update, window)) {
        break;
      }
      replies.add(Objects.requireNonNull(evaluator.evaluateIfUnchanged(update)));
    }
    return replies;
  }

  private boolean tryChargeRead(Attempt attempt, Update update, ResultWindow window) {
    return !(update instanceof Update.Read read)
        || attempt.tryChargeRead(window, evaluator.measureRead(read));
  }

  /**
   * Returns the replies to {@code attempt}, without those to reads, which are not charged yet, or
   * null if it needs a result. Applies nothing.
   */
  @Nullable List<UpdateReply> evaluateIfUnchanged(Attempt attempt) {
    if (attempt.isRetry() || attempt.isRewrite() || evaluator.isChanged() || isExpiryUndecided) {
      return null;
    }
    List<UpdateReply> replies = new ArrayList<>();
    for (Update update : attempt.updates) {
      if (update instanceof Update.Read) {
        continue;
      }
      UpdateReply reply = evaluator.evaluateIfUnchanged(update);
      if (reply == null || requiresTombstone(update, reply)) {
        return null;
      }
      replies.add(reply);
    }
    return replies;
  }

  /**
   * Until its shard has purged, a key that was never written may still get a backfilled row, which
   * the update would have changed or deleted. A result makes that row lose, and its node report
   * that.
   */
  private boolean requiresTombstone(Update update, UpdateReply reply) {
    return recordsSkippedUpdates
        && getBaseVersion() == Versions.NEVER_WRITTEN
        && reply.status() == UpdateReply.Status.SKIPPED
        && !(update instanceof Update.Expire expire && expire.expiry().kind() == Expiry.Kind.KEEP);
  }

  /**
   * Returns whether {@code attempt} only has updates whose {@code IFVERSION} is below the base's
   * version. They fail whichever earlier write may still appear.
   */
  boolean isOutdated(Attempt attempt) {
    return attempt.updates.stream()
            .allMatch(
                update ->
                    update instanceof Update.Replace replace
                        && replace.expectedVersion() != Update.Replace.ANY_VERSION
                        && replace.expectedVersion() < evaluator.getVersion())
        && evaluateIfUnchanged(attempt) != null;
  }

  /** Applies {@code attempts}, once. Those without an answer have been sent a failure. */
  List<Answer> applyAttempts(
      List<Attempt> attempts, long resultVersion, ReceiptTable receipts, ResultWindow window) {
    if (base.getVersion() >= lastVersion) {
      attempts.forEach(
          attempt -> attempt.sendRefusal("a write of the key was stamped at the same time"));
      return List.of();
    }
    List<Answer> answers = new ArrayList<>(attempts.size());
    List<Evaluation> evaluations = new ArrayList<>(attempts.size());
    for (Attempt attempt : selectUnappliedAttempts(attempts, receipts, answers)) {
      if ((isDeadlineFinal || isExpiryUndecided) && !attempt.isRewrite()) {
        // A read may already have reported the expiry by the time that this result commits.
        attempt.sendFailure(OutcomeRecord.Kind.DEFERRED, deferralEndClock, DEFERRAL_MESSAGE);
        continue;
      }
      // The value may have grown since the attempt was admitted.
      if (!attempt.tryChargeReplies(window, evaluator.getStringBytes())) {
        continue;
      }
      List<UpdateReply> replies = new ArrayList<>(attempt.updates.size());
      for (Update update : attempt.updates) {
        if (!tryChargeRead(attempt, update, window)) {
          break;
        }
        replies.add(evaluator.applyUpdate(update, lastVersion + VERSION_STEP));
        lastVersion += replies.getLast().isApplied() ? VERSION_STEP : 0;
      }
      evaluations.add(new Evaluation(attempt, replies));
    }
    for (Evaluation evaluation : evaluations) {
      evaluation.replies.replaceAll(
          reply -> reply.version() == lastVersion ? reply.withVersion(resultVersion) : reply);
      answers.add(new Answer(evaluation.attempt, UpdateCodec.encodeReplies(evaluation.replies)));
    }
    return answers;
  }

  /**
   * Adds the retries that the base already includes to {@code answers}, with their first replies.
   */
  private List<Attempt> selectUnappliedAttempts(
      List<Attempt> attempts, ReceiptTable receipts, List<Answer> answers) {
    long minClock = Long.MAX_VALUE;
    for (Attempt attempt : attempts) {
      minClock =
          attempt.isRetry() ? Math.min(minClock, attempt.record.firstAfterClock()) : minClock;
    }
    if (minClock > getBaseVersion()) {
      return attempts;
    }
    ReceiptTable.Chain chain = receipts.followChain(getBaseVersion(), minClock);
    List<Attempt> unapplied = new ArrayList<>();
    for (Attempt attempt : attempts) {
      byte[] replies =
          attempt.isRetry() ? chain.repliesById().get(attempt.record.requestId()) : null;
      if (replies != null && replies.length > 0) {
        answers.add(new Answer(attempt, replies));
      } else if (!attempt.isRetry()
          || (replies == null && chain.oldestVersion() < attempt.record.firstAfterClock())) {
        unapplied.add(attempt);
      } else {
        attempt.sendFailure(
            OutcomeRecord.Kind.UNDECIDABLE,
            /* version= */ 0,
            "the outcome of the update's first attempt is lost");
      }
    }
    return unapplied;
  }

  /**
   * Makes the result's deadline final if it is at most {@code clock}. Call it after the updates.
   */
  void finalizeDeadlineThrough(long clock) {
    long deadlineMillis = evaluator.getState().deadlineMillis();
    if (!isDeadlineFinal
        && RowAttributes.convertToClock(deadlineMillis, shardLeadMillis) <= clock) {
      isDeadlineFinal = true;
      finalLeadMillis = shardLeadMillis;
    }
  }

  Entry createResult(long version, boolean storesBlindWriteVersion) {
    KeyState state = evaluator.getState();
    long originalVersion =
        base.getAttributes().isRewrite()
            ? base.getAttributes().originalVersion()
            : base.getVersion();
    return new Entry(
        base.getKey(),
        state.value(),
        version,
        new RowAttributes(
            /* isResult= */ true,
            state.isHash(),
            state.deadlineMillis(),
            isDeadlineFinal,
            state.sequence(),
            lastVersion == stamp
                ? Math.max(originalVersion, purgeBound)
                : RowAttributes.NO_ORIGINAL_VERSION,
            finalLeadMillis,
            storesBlindWriteVersion
                ? state.blindWriteVersion()
                : RowAttributes.NO_BLIND_WRITE_VERSION));
  }
}
