package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RequestInbox;
import dev.currant.core.replication.Replicator;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.update.UpdateReply;
import dev.currant.core.wire.AttemptRecord;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.core.wire.StreamRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends clients' updates to the sequencer, and repeats them until their deadline. An attempt may
 * only be in a result below its {@code beforeClock}. If it gets no answer, the next one starts at
 * that clock, so that the sequencer can tell from the receipts whether it has applied. Owned by the
 * replica thread, except {@link #submitUpdates}.
 */
public final class UpdateCoordinator {
  public static final String UNREAD_VALUES_MESSAGE =
      "updates return values faster than clients read them";

  public static final String FULL_WINDOW_MESSAGE =
      "updates arrive faster than the shard applies them";

  /** The replies may repeat the group's values and the key's, and must also fit into a record. */
  private static final int MAX_GROUP_BYTES = StreamRecord.MAX_ENCODED_BYTES / 2;

  /** With two round trips, the time within which an attempt must be stamped. */
  private static final long ATTEMPT_MARGIN_NANOS = 80 * MILLISECOND;

  /** A busy machine delays single packets by this much. At 50 ms, a voter counts as silent. */
  private static final long TOLERATED_STALL_NANOS = 20 * MILLISECOND;

  /** A group loads the replicas about as much as this many writes of its size. */
  private static final int WRITES_PER_GROUP = 4;

  private static final long MIN_RETRY_DELAY_NANOS = 2 * MILLISECOND;
  private static final int MAX_BACKOFF_SHIFT = 5;

  private static final RequestCallback<List<UpdateReply>> IGNORED_OUTCOME =
      new RequestCallback<>() {
        @Override
        public void onSuccess(List<UpdateReply> replies) {}

        @Override
        public void onFailure(ErrorCode code, String message) {}
      };

  private final LocalReplica local;
  private final PeerSet peers;
  private final WriteCoordinator writes;
  private final SequencerSelector selector;
  private final Sequencer sequencer;
  private final ReplyGate replyGate;
  private final RequestInbox<UpdateRequest> inbox;
  private final AdmittedRequests admitted = new AdmittedRequests();
  private final AttemptWindow window = new AttemptWindow();
  private final UnsentRequests unsentRequests;

  /** Rewrites, for which reads may wait, and requests that {@code BUSY} would leave undecided. */
  private final ArrayDeque<UpdateRequest> urgentRequests = new ArrayDeque<>();

  private final Long2ObjectOpenHashMap<UpdateRequest> requestsByAttemptId =
      new Long2ObjectOpenHashMap<>();

  /** The requests that wait for a retry or for the {@link ReplyGate}. */
  private final Set<UpdateRequest> delayedRequests = new LinkedHashSet<>();

  private final DeferredRequests deferredRequests;
  private final DeferredCreations deferredCreations = new DeferredCreations();
  private final @Nullable SequencerLink[] links;
  private long lastAttemptId;

  /** The callbacks of {@code reader} must run on the replica thread. */
  public UpdateCoordinator(
      LocalReplica local,
      PeerSet peers,
      Replicator replicator,
      WriteCoordinator writes,
      SequencerSelector selector,
      Sequencer sequencer,
      ReplicaReader reader) {
    this.local = local;
    this.peers = peers;
    this.writes = writes;
    this.selector = selector;
    this.sequencer = sequencer;
    this.replyGate = new ReplyGate(local, replicator, reader);
    this.inbox = new RequestInbox<>(local, this::receiveRequest, () -> local.batchIntervalNanos);
    this.deferredRequests = new DeferredRequests(local.timers);
    this.unsentRequests = new UnsentRequests(window, deferredRequests);
    this.links = new SequencerLink[local.config.replicaCount()];
  }

  /** See {@code Replica.submitUpdates}. Thread-safe. */
  public void submitUpdates(
      byte[] key,
      List<Update> updates,
      RequestOptions options,
      RequestCallback<List<UpdateReply>> callback) {
    UpdateRequest request =
        new UpdateRequest(key, updates, options, local.getNowNanos(), admitted, callback);
    boolean isOverloaded = !admitted.addRequest(request.memoryBytes);
    if (!request.isRewrite) {
      writes.health.recordOfferedWrites(WRITES_PER_GROUP, request.encodedUpdates.length);
    }
    if (!local.supportsUpdates()) {
      request.reportFailure(ErrorCode.ERR, "atomic updates need 'cluster finalize-upgrade'");
    } else if (request.encodedUpdates.length > MAX_GROUP_BYTES) {
      request.reportFailure(
          ErrorCode.ERR,
          "the update has %d bytes; the limit is %d"
              .formatted(request.encodedUpdates.length, MAX_GROUP_BYTES));
    } else if (isOverloaded) {
      request.reportFailure(ErrorCode.BUSY, "too many updates are in progress");
    } else {
      inbox.submitRequest(request);
    }
  }

  /** See {@code Replica.isOverloadedByUpdates}. Thread-safe. */
  public boolean isOverloaded() {
    return unsentRequests.isOverloaded(local.getNowNanos());
  }

  /** See {@code Replica.predictUpdateWaitNanos}. Thread-safe. */
  public long predictWaitNanos() {
    return window.predictWaitNanos(admitted.getRequestCount());
  }

  /** Asks for a result of {@code key}, which ends its reservations. The request may fail. */
  public void requestRewrite(byte[] key) {
    submitUpdates(key, List.of(), new RequestOptions(), IGNORED_OUTCOME);
  }

  /** Returns whether this replica sends its updates to itself. */
  public boolean isSequencer(long nowNanos) {
    return local.isVoting() && selector.selectSequencer(nowNanos) == local.config.replicaIndex();
  }

  /** Sends the waiting requests, and returns when to call it again. */
  public long pollUpdates(long nowNanos) {
    long nextNanos = inbox.deliverRequests(nowNanos);
    for (Peer peer : peers) {
      SequencerLink link = links[peer.index];
      if (link != null) {
        checkLink(link, peer, nowNanos);
      }
    }
    deferredCreations.withdrawRequests(nowNanos);
    UpdateRequest repeated = deferredRequests.pollRequest(nowNanos);
    if (repeated != null) {
      enqueueRequest(repeated);
    }
    if (!unsentRequests.requests.isEmpty() || !urgentRequests.isEmpty()) {
      sendRequests(selector.selectSequencer(nowNanos), nowNanos);
    }
    if (window.isFull() || unsentRequests.isOverloaded(nowNanos)) {
      writes.health.recordHeavyLoad(nowNanos);
    }
    for (SequencerLink link : links) {
      if (link != null && link.isLive && !link.requestsByAttemptId.isEmpty()) {
        link.confirmAttempts(writes.getReservedClock(), this::isAttemptAwaited);
      }
    }
    return Math.min(nextNanos, deferredRequests.getNextDueNanos());
  }

  /** A sequencer that was only silent still answers every attempt, so its link stays. */
  private void checkLink(SequencerLink link, Peer peer, long nowNanos) {
    boolean wasLive = link.isLive;
    boolean hasSameStreams = link.hasSameStreams(peer);
    link.isLive = hasSameStreams && selector.isLinked(peer, nowNanos);
    if (wasLive && !link.isLive) {
      link.requestsByAttemptId
          .keySet()
          .forEach(attemptId -> scheduleAttemptTimeout(link, attemptId, nowNanos));
    }
    if (!hasSameStreams) {
      links[peer.index] = null;
    }
  }

  private boolean isAttemptAwaited(long attemptId) {
    UpdateRequest request = requestsByAttemptId.get(attemptId);
    return request != null && request.isAwaited();
  }

  public void receiveOutcome(Peer sender, OutcomeRecord outcome, long nowNanos) {
    SequencerLink link = links[sender.index];
    UpdateRequest request = link == null ? null : link.removeAttempt(outcome.attemptId());
    if (requestsByAttemptId.containsKey(outcome.attemptId())) {
      applyOutcome(sender, outcome, nowNanos);
    } else if (request != null && !request.hasOutcome()) {
      applyLateOutcome(request, sender, outcome, nowNanos);
    }
  }

  /** Takes the outcome of an attempt after its timeout. The next one may be in flight. */
  private void applyLateOutcome(
      UpdateRequest request, Peer sender, OutcomeRecord outcome, long nowNanos) {
    switch (outcome.kind()) {
      case ANSWERED -> {
        // After an answer that changed nothing, the next attempt could still apply.
        if (UpdateCodec.decodeReplies(ByteBuffer.wrap(outcome.body())).stream()
            .anyMatch(UpdateReply::isApplied)) {
          deliverReplies(request, sender, outcome, nowNanos);
        }
      }
      case REFUSED, BUSY, DEFERRED -> request.recordLateRefusal();
      case UNCONFIRMED, UNDECIDABLE -> {}
    }
  }

  /** Call once the replica has stopped. */
  public void failAllRequests(String reason) {
    inbox.deliverRequests(local.getNowNanos());
    for (Iterable<UpdateRequest> requests :
        List.of(
            unsentRequests.requests,
            urgentRequests,
            requestsByAttemptId.values(),
            delayedRequests,
            deferredRequests.requests)) {
      requests.forEach(request -> request.reportFailure(ErrorCode.UNAVAILABLE, reason));
    }
  }

  private boolean receiveRequest(UpdateRequest request) {
    long nowNanos = local.getNowNanos();
    if (!failIfUnavailable(request, nowNanos)) {
      local.timers.scheduleTimeout(
          request.deadlineNanos, nowNanos, request::hasOutcome, () -> expireRequest(request));
      scheduleAttempt(request, /* delayNanos= */ 0, nowNanos);
    }
    return true;
  }

  private void expireRequest(UpdateRequest request) {
    if (requestsByAttemptId.containsKey(request.attemptId)) {
      observeLatency(request, local.getNowNanos());
      removeAttempt(request.attemptId);
    }
    unsentRequests.refuseIfStarved(request);
    request.reportFailure(ErrorCode.UNAVAILABLE, request.lastFailure);
  }

  private void observeLatency(UpdateRequest request, long nowNanos) {
    if (request.attemptCost > 0) {
      window.observeLatency(request.attemptCost, nowNanos - request.attemptSendNanos);
    }
  }

  /** Returns the attempt's request, or null if the attempt has already ended. */
  private @Nullable UpdateRequest removeAttempt(long attemptId) {
    UpdateRequest request = requestsByAttemptId.remove(attemptId);
    if (request != null) {
      window.removeAttempt(request.attemptCost);
    }
    return request;
  }

  private void enqueueRequest(UpdateRequest request) {
    (request.isRewrite || request.mayHaveApplied() ? urgentRequests : unsentRequests.requests)
        .add(request);
  }

  private void scheduleAttempt(UpdateRequest request, long delayNanos, long nowNanos) {
    long waitNanos = Math.max(delayNanos, request.afterClock - local.clock.getClockAt(nowNanos));
    if (waitNanos <= 0) {
      enqueueRequest(request);
    } else if (waitNanos < request.deadlineNanos - nowNanos || request.mayHaveApplied()) {
      delayedRequests.add(request);
      local.timers.scheduleAction(
          nowNanos + Math.min(waitNanos, request.deadlineNanos - nowNanos),
          () -> resumeRequest(request));
    } else {
      request.reportFailure(
          ErrorCode.UNAVAILABLE,
          delayNanos == 0 ? "the shard's clock is behind the update's AFTER" : request.lastFailure);
    }
  }

  private void resumeRequest(UpdateRequest request) {
    long nowNanos = local.getNowNanos();
    delayedRequests.remove(request);
    if (nowNanos < request.deadlineNanos) {
      scheduleAttempt(request, /* delayNanos= */ 0, nowNanos);
    } else {
      expireRequest(request);
    }
  }

  private void sendRequests(int sequencerIndex, long nowNanos) {
    if (sequencerIndex != local.config.replicaIndex() && links[sequencerIndex] == null) {
      links[sequencerIndex] = new SequencerLink(peers.getPeer(sequencerIndex));
    }
    SequencerLink link = links[sequencerIndex];
    window.updateWindow(
        peers.getLongestRoundTripNanos(nowNanos), measureQueueNanos(link, nowNanos), nowNanos);
    while (!urgentRequests.isEmpty() && tryEndWait(urgentRequests.element(), link, nowNanos)) {
      urgentRequests.remove();
    }
    unsentRequests.sendRequests(request -> tryEndWait(request, link, nowNanos), nowNanos);
  }

  /** The sequencer's own queue is the one that all its links show. */
  private long measureQueueNanos(@Nullable SequencerLink link, long nowNanos) {
    long queueNanos = Long.MAX_VALUE;
    for (Peer peer : peers) {
      if (link == null ? SequencerSelector.isLive(peer, nowNanos) : peer.equals(link.peer)) {
        queueNanos =
            Math.min(queueNanos, peer.pacer.getOverloadQueueNanos(TOLERATED_STALL_NANOS, nowNanos));
      }
    }
    return queueNanos == Long.MAX_VALUE ? 0 : queueNanos;
  }

  /** Sends, defers or fails {@code request}, or returns false if it must wait for {@code link}. */
  private boolean tryEndWait(UpdateRequest request, @Nullable SequencerLink link, long nowNanos) {
    if (link != null && link.isFull(local.config)) {
      if (!request.isPastHalfDeadline(nowNanos)
          || (request.mayHaveApplied() && !request.hasOutcome())) {
        return false;
      }
      request.reportFailure(ErrorCode.BUSY, "updates arrive faster than they are forwarded");
    } else if (!request.hasRoomForReplies()) {
      deferredRequests.addRequest(request, UNREAD_VALUES_MESSAGE, nowNanos);
    } else if (!request.hasOutcome() && !failIfUnavailable(request, nowNanos)) {
      sendAttempt(request, link, nowNanos);
    }
    return true;
  }

  private boolean failIfUnavailable(UpdateRequest request, long nowNanos) {
    String refusal = findRefusal(request, nowNanos);
    if (refusal != null) {
      request.reportFailure(ErrorCode.UNAVAILABLE, refusal);
    }
    return refusal != null;
  }

  private @Nullable String findRefusal(UpdateRequest request, long nowNanos) {
    String refusal = writes.findReplicaRefusal(request.submitNanos, request.isRewrite, nowNanos);
    if (refusal != null) {
      return refusal;
    } else if (request.isAbandoned()) {
      return ErrorDetails.ABANDONED_WRITE;
    } else if (!local.slots.canWrite(Slots.computeSlot(request.key))) {
      return ErrorDetails.SLOT_NOT_SERVED;
    } else if (local.clock.getClockAt(nowNanos) >= request.beforeClock) {
      return ErrorDetails.EXPIRED_WRITE_PREFIX + local.clock.readClock();
    }
    // The client can still try another replica.
    return request.refusalCount > 0
            && !request.mayHaveApplied()
            && request.isPastHalfDeadline(nowNanos)
        ? request.lastFailure
        : null;
  }

  /**
   * The packet's clock makes the sequencer stamp above {@code attemptAfterClock}. The upper limit
   * precedes the deadline, so that an update with {@code UNKNOWN} replaces no later write.
   */
  private void sendAttempt(UpdateRequest request, @Nullable SequencerLink link, long nowNanos) {
    long roundTripNanos = peers.getLongestRoundTripNanos(nowNanos);
    long timeoutNanos = request.deadlineNanos - nowNanos;
    long windowNanos =
        (ATTEMPT_MARGIN_NANOS << Math.min(request.refusalCount, MAX_BACKOFF_SHIFT))
            + 2 * roundTripNanos;
    if (unsentRequests.hasMetOverload(request)) {
      // The attempt also waits in the sequencer's queues.
      windowNanos = Math.max(windowNanos, window.getAverageLatencyNanos());
    }
    long stampDelayNanos =
        Math.max(peers.getQuorumRoundTripNanos(), link == null ? 0 : link.peer.getRoundTripNanos());
    request.attemptId = ++lastAttemptId;
    request.attemptSendNanos = nowNanos;
    request.attemptCost = request.isRewrite ? 0 : window.addAttempt(request.key);
    request.attemptAfterClock = local.clock.advanceClock(nowNanos, request.afterClock);
    request.attemptBeforeClock =
        Math.min(
            request.beforeClock,
            request.attemptAfterClock + Math.min(windowNanos, timeoutNanos - stampDelayNanos));
    if (request.requestId == 0) {
      int localIndex = local.config.replicaIndex();
      request.requestId =
          HashCommon.murmurHash3(local.incarnations[localIndex] * links.length + localIndex)
              + lastAttemptId;
    }
    requestsByAttemptId.put(request.attemptId, request);
    AttemptRecord record =
        new AttemptRecord(
            request.attemptId,
            request.requestId,
            request.firstAfterClock,
            request.attemptBeforeClock,
            timeoutNanos,
            request.key,
            request.encodedUpdates);
    if (link == null) {
      sequencer.addAttempt(
          new Attempt(
              record,
              local.config.replicaIndex(),
              /* sender= */ null,
              () -> !request.isAwaited(),
              outcome -> applyOutcome(null, outcome, local.getNowNanos()),
              nowNanos));
    } else {
      link.requestsByAttemptId.put(request.attemptId, request);
      link.peer.appendRecord(record);
    }
  }

  /** The attempt stays if {@code link} is live again by the time that the next one can start. */
  private void scheduleAttemptTimeout(SequencerLink link, long attemptId, long nowNanos) {
    UpdateRequest request = requestsByAttemptId.get(attemptId);
    if (request != null) {
      local.timers.scheduleAction(
          nowNanos + request.attemptBeforeClock - local.clock.getClockAt(nowNanos),
          () -> {
            if (!link.isLive && removeAttempt(attemptId) != null) {
              request.recordPossibleResult(request.attemptAfterClock, request.attemptBeforeClock);
              scheduleAttempt(request, /* delayNanos= */ 0, local.getNowNanos());
            }
          });
    }
  }

  /** {@code sender} is null for this replica's sequencer. */
  private void applyOutcome(@Nullable Peer sender, OutcomeRecord outcome, long nowNanos) {
    UpdateRequest request = requestsByAttemptId.get(outcome.attemptId());
    if (request == null) {
      return;
    }
    if (outcome.kind() == OutcomeRecord.Kind.ANSWERED
        || outcome.kind() == OutcomeRecord.Kind.UNCONFIRMED) {
      observeLatency(request, nowNanos);
    } else if (outcome.kind() == OutcomeRecord.Kind.BUSY
        && outcome.version() != OutcomeRecord.TEMPORARY_BUSY_VERSION) {
      window.observeOverload(request.attemptCost);
    }
    removeAttempt(outcome.attemptId());
    switch (outcome.kind()) {
      case ANSWERED -> deliverReplies(request, sender, outcome, nowNanos);
      case REFUSED -> repeatRefusedRequest(request, outcome, nowNanos);
      case DEFERRED -> {
        deferredCreations.addRequest(request);
        request.attemptId = 0;
        request.lastFailure = outcome.getMessage();
        scheduleAttempt(
            request, Math.max(1, outcome.version() - local.clock.getClockAt(nowNanos)), nowNanos);
      }
      case BUSY -> {
        request.attemptId = 0;
        if (outcome.version() == OutcomeRecord.TEMPORARY_BUSY_VERSION) {
          deferredRequests.addRequest(request, outcome.getMessage(), nowNanos);
        } else if (request.mayHaveApplied()) {
          // A later answer can still spare the client an UNKNOWN.
          repeatRefusedRequest(request, outcome, nowNanos);
        } else {
          request.reportFailure(ErrorCode.BUSY, outcome.getMessage());
        }
      }
      case UNCONFIRMED -> {
        request.recordPossibleResult(outcome.version(), outcome.version() + 1);
        scheduleAttempt(request, /* delayNanos= */ 0, nowNanos);
      }
      case UNDECIDABLE -> request.reportFailure(ErrorCode.UNKNOWN, outcome.getMessage());
    }
  }

  private void repeatRefusedRequest(UpdateRequest request, OutcomeRecord outcome, long nowNanos) {
    request.attemptId = 0;
    request.lastFailure = outcome.getMessage();
    scheduleAttempt(
        request,
        MIN_RETRY_DELAY_NANOS << Math.min(request.refusalCount++, MAX_BACKOFF_SHIFT),
        nowNanos);
  }

  private void deliverReplies(
      UpdateRequest request, @Nullable Peer sender, OutcomeRecord outcome, long nowNanos) {
    List<UpdateReply> replies = UpdateCodec.decodeReplies(ByteBuffer.wrap(outcome.body()));
    if (sender == null) {
      request.reportSuccess(replies);
      return;
    }
    delayedRequests.add(request);
    replyGate.awaitRow(
        request,
        sender,
        outcome,
        () -> {
          delayedRequests.remove(request);
          request.reportSuccess(replies);
        },
        nowNanos);
  }
}
