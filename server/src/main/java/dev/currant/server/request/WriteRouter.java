package dev.currant.server.request;

import dev.currant.core.api.Replica;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.sequencer.UpdateCoordinator;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.RowAttributes;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.HealthState;
import dev.currant.protocol.Versions;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.forward.RelayedWrites;
import dev.currant.server.io.IoThread;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Takes each attempt of a write to the local replica or to another node. The write's {@link
 * KeyLane}, if it has one, decides when. Owned by one I/O thread.
 */
final class WriteRouter {
  private static final long FIRST_RETRY_DELAY_NANOS = 10_000_000;
  private static final int MAX_RETRY_DOUBLINGS = 4;

  /** The client must get {@code UNAVAILABLE} before it has to report {@code UNKNOWN}. */
  private static final long EARLY_REJECTION_NANOS = 15_000_000;

  final BackfillVerifier backfillVerifier;
  final RelayedWrites relayedWrites;

  private final IoThread thread;
  private final Clock clock;
  private final LocalShard shard;
  private final Forwarder forwarder;
  private final RemoteCalls remoteCalls;
  private final HandoffQueue handoffQueue;
  private final HandbackFence handbackFence;

  WriteRouter(
      IoThread thread,
      LocalShard shard,
      Forwarder forwarder,
      RemoteCalls remoteCalls,
      HandbackFence handbackFence) {
    this.handbackFence = handbackFence;
    this.relayedWrites = forwarder.getRelayedWrites(thread.getEventLoop());
    this.thread = thread;
    this.clock = thread.getResources().clock;
    this.shard = shard;
    this.forwarder = forwarder;
    this.remoteCalls = remoteCalls;
    this.backfillVerifier = new BackfillVerifier(thread.getEventLoop(), clock, shard);
    this.handoffQueue =
        new HandoffQueue(
            shard::beginPipeline, shard::isInHandoff, this::retryWrite, thread.getEventLoop());
  }

  /** Starts a write that is in no lane. */
  void startWrite(Operation write) {
    attemptWrite(write, selectRoute(write));
  }

  /** Call it at the start of each untagged operation. */
  void trackRelayedWrite(Operation operation) {
    if (operation.write
        && (forwarder.getRouting().isFormerSlot(operation.slot)
            || (shard.isReadReplica() && shard.ownsSlot(operation.slot)))) {
      operation.relayBatch = relayedWrites.beginWrite(operation.slot);
    }
  }

  WriteRoute selectRoute(Operation write) {
    if (shard.isInHandoff(write.slot)) {
      return new WriteRoute.Deferred();
    }
    RequestSettings settings = write.request.settings;
    LocalReplicaView replica = shard.getServingView();
    int ownerIndex = shard.getShardIndex(write.slot);
    if (!settings.tagged
        && !write.followsDrain
        && ownerIndex == shard.getIndex()
        && !shard.isReadReplica()) {
      CompletableFuture<?> drain =
          write.request.connectionOrder.formerRoutes.ensureDrains(
              write.slot, shard, forwarder, handbackFence);
      if (drain != null) {
        return new WriteRoute.Draining(drain);
      }
    }
    // The next node orders bulk writes only among themselves, and a tagged LOCAL lane has no
    // others.
    // In a handoff, the writes that wait here keep their whole deadline, and are merged.
    boolean keepsForwardedOrder =
        settings.local
            ? settings.tagged || !settings.options.bulk
            : !settings.options.bulk && !forwarder.getRouting().isMovingSlot(write.slot);
    return replica != null
            && ownerIndex == shard.getIndex()
            && write.refusal == null
            && !prefersPeer(settings, replica)
        ? new WriteRoute.Local(replica, settings.options.bulk)
        : new WriteRoute.Forwarded(ownerIndex, keepsForwardedOrder);
  }

  /**
   * A read replica coordinates no write. After a pause, the votes for a local write wait behind all
   * that the replica has missed.
   */
  private boolean prefersPeer(RequestSettings settings, LocalReplicaView replica) {
    return !settings.local
        && (shard.isReadReplica()
            || (!settings.options.bulk && hasBetterVoter(replica.instance().replica())));
  }

  private boolean hasBetterVoter(Replica localReplica) {
    boolean isResuming = localReplica.isResuming();
    return (isResuming || localReplica.hasSlowWrites())
        && forwarder
            .getCopySurvey(shard.getIndex())
            .mayHaveBetterVoter(isResuming ? HealthState.DEGRADED : HealthState.SLOW_WRITES);
  }

  void attemptWrite(Operation write, WriteRoute route) {
    long nowNanos = clock.getMonotonicNanos();
    write.startDeadline(nowNanos);
    if (write.group != null) {
      write.group.startDeadlines(nowNanos);
    } else if (write.run != null) {
      write.run.startDeadlines(nowNanos);
    }
    write.cancelWaitTimer();
    if (rejectLateWrite(write, nowNanos)) {
      return;
    }
    switch (route) {
      case WriteRoute.Local local -> submitWrite(write, local.replica(), nowNanos);
      case WriteRoute.Forwarded forwarded -> {
        write.request.beginWait(write, WaitReason.FORWARDING, nowNanos);
        forwardWrite(write, forwarded.shardIndex());
      }
      case WriteRoute.Draining draining -> awaitDrain(write, draining.drain(), nowNanos);
      case WriteRoute.Deferred _ -> {
        write.request.beginWait(write, WaitReason.HANDOFF, nowNanos);
        write.refusal = null;
        handoffQueue.addWrite(write);
        limitWait(write);
      }
    }
  }

  /** A write with an explicit deadline keeps half of its time for itself. */
  private void awaitDrain(Operation write, CompletableFuture<?> drain, long nowNanos) {
    write.request.beginWait(write, WaitReason.EARLIER_COMMAND, nowNanos);
    Runnable resumption = () -> resumeAfterDrain(write);
    var _ = drain.thenRunAsync(resumption, thread.getEventLoop());
    if (write.request.settings.explicitDeadline) {
      write.waitTimer =
          thread
              .getEventLoop()
              .schedule(resumption, (write.deadlineNanos - nowNanos) / 2, TimeUnit.NANOSECONDS);
    }
  }

  /** The default deadline starts once the earlier commands on the key are done. */
  private void resumeAfterDrain(Operation write) {
    if (write.followsDrain) {
      return;
    }
    write.followsDrain = true;
    write.hasDeadline = false;
    if (write.group != null) {
      write.group.resetDeadlines();
    }
    shard.beginPipeline();
    retryWrite(write);
  }

  /** Rejects a write that waits in its lane or for a handoff, unless it is attempted in time. */
  void limitWait(Operation write) {
    long nowNanos = clock.getMonotonicNanos();
    write.startDeadline(nowNanos);
    Runnable rejection =
        () ->
            rejectWrite(
                write,
                handoffQueue.removeWrite(write)
                    ? "the slot's handoff outlasted the deadline"
                    : "the deadline passed behind earlier writes of the key");
    write.waitTimer =
        thread
            .getEventLoop()
            .schedule(
                rejection,
                write.deadlineNanos - nowNanos - EARLY_REJECTION_NANOS,
                TimeUnit.NANOSECONDS);
  }

  /** Returns true if the write's sender may have given up on it; the write has then failed. */
  boolean rejectLateWrite(Operation write, long nowNanos) {
    if (thread.getStallDetector().countStalls(nowNanos) != write.request.settings.stallCount) {
      rejectWrite(
          write,
          "node " + shard.getNodeId() + " was paused, and the write may have waited meanwhile");
    } else if (write.request.isAbandoned(nowNanos)) {
      rejectWrite(write, ErrorDetails.ABANDONED_WRITE);
    } else if (write.deadlineNanos - nowNanos <= 0) {
      rejectWrite(write, Operation.EXPIRED_IN_QUEUE);
    } else {
      return false;
    }
    return true;
  }

  private static void rejectWrite(Operation write, String detail) {
    write.completeOperation(Outcome.createFailure(ErrorCode.UNAVAILABLE, detail));
  }

  private void submitWrite(Operation write, LocalReplicaView replica, long nowNanos) {
    write.request.beginWait(write, WaitReason.REPLICATION, nowNanos);
    inheritWriteFence(shard.getIndex(), write.slot);
    RequestOptions options =
        shard.copyOptions(write.request.settings, write.deadlineNanos - nowNanos);
    Replica coordinator = replica.instance().replica();
    if (write.group == null) {
      if (write.needsDelayCheck()) {
        options.delayNanos = write.measureDelayNanos(nowNanos);
      }
      if (!write.attributes.isEmpty()) {
        options.attributes = RowAttributes.createFrom(write.attributes);
      }
      coordinator.submitWrite(
          write.key, write.value, options, new LocalWrite<>(write, replica, Outcome::createWrite));
    } else {
      coordinator.submitUpdates(
          write.key,
          write.group.copyUpdates(),
          options,
          new LocalWrite<>(write, replica, Outcome::createUpdate));
    }
  }

  private void forwardWrite(Operation write, int shardIndex) {
    RequestSettings settings = write.request.settings;
    if (settings.local && !shard.hasMovedAway(write.slot, settings)) {
      rejectWrite(write, write.refusal == null ? shard.describeRefusal(write.slot) : write.refusal);
      return;
    }
    if (!hasRoomForReplies(write)) {
      finishAttempt(
          write, Outcome.createFailure(ErrorCode.BUSY, UpdateCoordinator.UNREAD_VALUES_MESSAGE));
      return;
    }
    inheritWriteFence(shardIndex, write.slot);
    write.reportsDelay =
        write.group == null
            && write.needsDelayCheck()
            && shard.hasFeatureLevel(FeatureLevel.RELEASE_0_4);
    remoteCalls.forwardOperation(
        shardIndex,
        write,
        outcome -> {
          if (outcome.errorCode == ErrorCode.UNKNOWN) {
            forwarder.recordAbandonedSlot(shardIndex, write.slot);
          }
          finishAttempt(write, outcome);
        });
  }

  /** Thread-safe during an attempt. */
  private static boolean hasRoomForReplies(Operation write) {
    return !(write.request instanceof UpdateRequest request) || request.hasRoomForReplies();
  }

  /** Orders the writes of a moved slot after those that were abandoned at its previous owner. */
  private void inheritWriteFence(int shardIndex, int slot) {
    if (shard.getSlotMap().getEpoch(slot) > 0) {
      forwarder.inheritWriteFence(shardIndex, slot);
    }
  }

  /** Orders this node's later writes after a failed one that may still appear. Thread-safe. */
  void recordWriteFailure(ErrorCode code, LocalReplicaView coordinator, int slot) {
    if (code == ErrorCode.UNKNOWN) {
      long lastClock = coordinator.instance().replica().getSessionClock();
      shard.writeFence.recordAbandonedWrite((lastClock | Versions.REPLICA_INDEX_MASK) + 1);
      forwarder.recordAbandonedSlot(shard.getIndex(), slot);
    }
  }

  private void finishAttempt(Operation write, Outcome outcome) {
    if (outcome.errorCode == ErrorCode.BUSY) {
      scheduleRetryOrFail(write, outcome);
    } else {
      write.completeOperation(outcome);
    }
  }

  /** Handles an {@code UNAVAILABLE} from the local replica. */
  private void handleLocalRefusal(Operation write, String message) {
    Outcome refusal = Outcome.createFailure(ErrorCode.UNAVAILABLE, message);
    boolean isLocalSlot = shard.ownsSlot(write.slot) && !shard.isInHandoff(write.slot);
    if (message.equals(ErrorDetails.OVERTAKEN_WRITE)
        || (isLocalSlot && write.request.settings.local)) {
      write.completeOperation(refusal);
    } else if (isLocalSlot && shard.isOnlyVoter()) {
      scheduleRetryOrFail(write, refusal);
    } else {
      write.refusal = message;
      retryWrite(write);
    }
  }

  /**
   * An untagged write whose attempt did nothing waits for another attempt in the first half of its
   * time. That slows its connection down, since pipelines rarely handle errors.
   */
  private void scheduleRetryOrFail(Operation write, Outcome outcome) {
    RequestSettings settings = write.request.settings;
    if (settings.tagged
        || write.deadlineNanos - clock.getMonotonicNanos() < settings.options.timeoutNanos / 2) {
      write.completeOperation(outcome);
      return;
    }
    write.refusal = null;
    Objects.requireNonNull(write.lane).closeRoute();
    long delayNanos = FIRST_RETRY_DELAY_NANOS << Math.min(write.retryCount++, MAX_RETRY_DOUBLINGS);
    Runnable retry =
        () -> {
          shard.beginPipeline();
          retryWrite(write);
        };
    var _ = thread.getEventLoop().schedule(retry, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void retryWrite(Operation write) {
    write.cancelWaitTimer();
    if (write.lane == null) {
      startWrite(write);
      return;
    }
    if (write.startedEarly && !write.request.settings.tagged) {
      // The default deadline starts once the earlier commands on the key are done.
      write.hasDeadline = false;
    }
    write.lane.requeueWrite(write);
    if (!write.request.settings.explicitDeadline) {
      limitWaitInLane(write);
    } else if (!write.running && write.outcome == null) {
      // It waits for later writes of its key, whose deadlines may be far longer.
      limitWait(write);
    }
  }

  /** Only a tagged {@code LOCAL} write can wait for another command, and reply before it. */
  void limitWaitInLane(Operation write) {
    RequestSettings settings = write.request.settings;
    if (settings.tagged && settings.local && !write.running && write.outcome == null) {
      limitWait(write);
    }
  }

  /** Runs on any thread. */
  private final class LocalWrite<T> implements RequestCallback<T> {
    private final Operation write;
    private final LocalReplicaView replica;
    private final Function<T, Outcome> outcomeFactory;

    LocalWrite(Operation write, LocalReplicaView replica, Function<T, Outcome> outcomeFactory) {
      this.outcomeFactory = outcomeFactory;
      this.write = write;
      this.replica = replica;
    }

    @Override
    public boolean hasRoomForValue() {
      return hasRoomForReplies(write);
    }

    @Override
    public boolean delaysRenewal() {
      return write.delaysRenewal;
    }

    @Override
    public boolean isAbandoned() {
      return write.wasAbandoned();
    }

    @Override
    public void onSuccess(T result) {
      if (write.request.settings.options.backfill) {
        backfillVerifier.verifyRows(
            replica,
            List.of(write.key),
            write.deadlineNanos,
            failures -> completeWrite(failures.getOrDefault(0, outcomeFactory.apply(result))));
      } else {
        thread.getEventLoop().execute(() -> completeWrite(outcomeFactory.apply(result)));
      }
    }

    private void completeWrite(Outcome outcome) {
      shard.mergeSessionClock(write.getToken(), replica);
      write.completeOperation(outcome);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      recordWriteFailure(code, replica, write.slot);
      thread
          .getEventLoop()
          .execute(
              () -> {
                if (code == ErrorCode.UNAVAILABLE) {
                  handleLocalRefusal(write, message);
                } else if (message.equals(WITHDRAWAL_MESSAGE)) {
                  shard.beginPipeline();
                  retryWrite(write);
                } else {
                  finishAttempt(write, Outcome.createFailure(code, message));
                }
              });
    }
  }
}
