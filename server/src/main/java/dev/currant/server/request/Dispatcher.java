package dev.currant.server.request;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowStore;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.LeaseGrant;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Versions;
import dev.currant.protocol.WriteFence;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import dev.currant.server.config.SlotMap;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.io.IoThread;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.replica.ReplicaProvider;
import dev.currant.server.resp.Confidence;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts operations at the local replica, or forwards them if it does not store the key, is not
 * serving, or refuses them. Owned by one I/O thread.
 */
public final class Dispatcher {
  private static final long DISK_REFUSAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FIRST_RETRY_DELAY_NANOS = 10_000_000;
  private static final int MAX_RETRY_DOUBLINGS = 4;

  private final Clock clock;
  private final IoThread thread;
  private final ReplicaProvider supervisor;
  private final RemoteCalls remoteCalls;

  /** The fence of this node's own shard, whose writes may also be forwarded. */
  private final WriteFence writeFence;

  private final Forwarder forwarder;
  private final HandoffQueue handoffQueue;
  private final int shardIndex;
  private final int memberId;
  private final boolean isReadReplica;
  private final boolean isOnlyVoter;
  private final boolean holdsTokenlessReads;
  private final HandbackFence handbackFence;

  private final boolean hasReplacedNode;

  /** Any other region. */
  private final int fenceRegionIndex;

  private final String clusterId;
  private final String nodeId;

  private @Nullable LocalReplicaView view;
  private boolean serving;
  private long lastSequence;

  /** Meanwhile no writes of one key overlap, since those could not go to another replica. */
  private boolean replicaRefusesWrites;

  private long lastDiskRefusalNanos;

  public Dispatcher(
      NodeConfig config,
      IoThread thread,
      ReplicaProvider supervisor,
      Forwarder forwarder,
      HandbackFence handbackFence) {
    this.handbackFence = handbackFence;
    this.isReadReplica = config.getNode().isReadReplica();
    this.isOnlyVoter = !isReadReplica && config.getReplicaConfig().replicaCount() == 1;
    this.holdsTokenlessReads = config.getSettings().getBoolean(Setting.HOLD_TOKENLESS_READS);
    this.thread = thread;
    this.clock = thread.getResources().clock;
    this.supervisor = supervisor;
    this.remoteCalls = new RemoteCalls(clock, thread.getEventLoop(), forwarder, this::getSlotMap);
    this.writeFence = forwarder.getWriteFence(config.getNode().shard());
    this.forwarder = forwarder;
    this.handoffQueue =
        new HandoffQueue(
            config.getNode().shard(),
            this::beginPipeline,
            this::isInHandoff,
            this::getShardIndex,
            this::resumeWrite,
            clock,
            thread.getEventLoop());
    this.shardIndex = config.getNode().shard();
    this.memberId = config.getReplicaConfig().replicaIndex();
    this.hasReplacedNode = config.getNode().joinedVersion() > 0 && !isReadReplica;
    this.fenceRegionIndex = (memberId + 1) % config.getReplicaConfig().replicaCount();
    this.clusterId = config.getTopology().clusterId();
    this.nodeId = config.getNode().id();
  }

  /**
   * Finds the current replica and reads its gate. Every task that starts reads must call this
   * first, because the storage of an earlier task's replica may have been closed.
   */
  public void beginPipeline() {
    ReplicaInstance instance = supervisor.getInstance();
    if (instance == null) {
      view = null;
    } else if (view == null || !view.instance().replica().equals(instance.replica())) {
      view =
          new LocalReplicaView(
              instance,
              instance.replica().createReader(thread.getEventLoop()),
              instance.storage().prefetcherFactory().get(),
              instance.replica().getSlotAccess());
    }
    serving = view != null && view.instance().isServing();
    if (view != null && serving) {
      view.reader().beginPipeline();
    }
  }

  /** Returns an id that no other client clock of this node has. */
  public long createClientClockId() {
    return thread.getResources().lastClientClockId.incrementAndGet();
  }

  public Clock getClock() {
    return clock;
  }

  /** Returns the local replica if it was serving at {@link #beginPipeline}. */
  public @Nullable LocalReplicaView getServingView() {
    return serving ? view : null;
  }

  /** Returns how many of the serving replica's estimates have failed the audit, or 0. */
  public long getStaleEstimateCount() {
    LocalReplicaView servingView = getServingView();
    return servingView == null ? 0 : servingView.reader().getStaleEstimateCount();
  }

  /**
   * Returns whether requests for {@code slot} belong to this shard. Its replica may still refuse.
   */
  public boolean ownsSlot(int slot) {
    return getShardIndex(slot) == shardIndex;
  }

  SlotMap getSlotMap() {
    return forwarder.getRouting().selectMap(view == null ? null : view.slots());
  }

  boolean isOnlyVoter() {
    return isOnlyVoter;
  }

  boolean hasMissedMove(LocalReplicaView replica) {
    return forwarder.getRouting().hasMissedMove(replica.slots());
  }

  boolean isInHandoff(int slot) {
    LocalReplicaView replica = getServingView();
    return replica != null && !isReadReplica && replica.slots().isInHandoff(slot);
  }

  /** Returns whether another shard has the slot by a move that the sender does not know. */
  boolean hasMovedAway(int slot, RequestSettings settings) {
    return !ownsSlot(slot) && getSlotMap().getEpoch(slot) > settings.senderEpoch;
  }

  /** Decides whether a read is monotonic, and whether the local copy then needs a quorum for it. */
  public void prepareRead(RequestSettings settings, boolean readOnly) {
    settings.monotonic =
        (settings.monotonic || !(settings.tagged || readOnly)) && settings.confidenceBillionths > 0;
    boolean hasNoToken =
        (settings.options.tokenless || !settings.explicitToken)
            && settings.confidenceBillionths > 0;
    // A forwarding node adds QUORUM when it takes a read away from its region's voter.
    boolean isTakeover = settings.monotonic && settings.tagged && settings.options.quorum;
    // The voter may not notice a takeover. So that returns only settled rows, and the voter waits
    // for their pending entries, even without hold_tokenless_reads.
    settings.holdsInTakeover = hasNoToken && settings.monotonic;
    settings.options.tokenless = hasNoToken && (holdsTokenlessReads || isTakeover);
    settings.options.awaitsSettledEntries =
        settings.holdsInTakeover && !isReadReplica && handbackFence.isEnabled();
    if (isTakeover
        || (settings.monotonic
            && !isReadReplica
            && handbackFence.requiresQuorum(settings.arrivalNanos))) {
      settings.options.quorum = true;
      settings.options.awaitsOwnWrites = true;
    }
  }

  /** Returns whether a read goes to the region's voter although this node has a copy. */
  public boolean defersToVoter(RequestSettings settings) {
    boolean isTakeover = settings.local && settings.tagged && settings.options.quorum;
    return isReadReplica && settings.monotonic && !isTakeover;
  }

  /** Makes {@code token} cover all that was read from or written through {@code replica}. */
  public void mergeSessionClock(SessionToken token, LocalReplicaView replica) {
    token.mergeLocalClock(memberId, replica.instance().replica().getSessionClock());
    token.mergeClock(fenceRegionIndex, replica.slots().getFenceClock());
    if (hasReplacedNode) {
      // A replaced node that still runs takes this region's entry for its own. Its streams ended
      // before this clock, so it fails the session's reads; every member is already past it.
      token.mergeClock(fenceRegionIndex, replica.instance().replica().getVotingStartClock());
    }
  }

  /** Sets the session clock of {@code settings} from its token, and returns its options. */
  public RequestOptions prepareOptions(RequestSettings settings) {
    // A read replica has no entry of its own, but need not wait for its own earlier replies.
    // With one region, its replies raise only the voter's entry.
    settings.options.sessionClock =
        isReadReplica || (isOnlyVoter && handbackFence.isEnabled())
            ? settings.token.getHighestRemoteClock()
            : settings.token.getHighestForeignClock(memberId);
    return settings.options;
  }

  /** Returns the options for work that has {@code remainingNanos} left. */
  RequestOptions copyOptions(RequestSettings settings, long remainingNanos) {
    RequestOptions options = prepareOptions(settings).copyOptions();
    options.timeoutNanos = remainingNanos;
    options.afterClock = Math.max(options.afterClock, writeFence.getAfterClock());
    return options;
  }

  /** Orders this node's later writes after a failed one that may still appear. Thread-safe. */
  void recordWriteFailure(ErrorCode code, LocalReplicaView coordinator, int slot) {
    if (code == ErrorCode.UNKNOWN) {
      long lastClock = coordinator.instance().replica().getSessionClock();
      writeFence.recordAbandonedWrite((lastClock | Versions.REPLICA_INDEX_MASK) + 1);
      forwarder.recordAbandonedSlot(shardIndex, slot);
    }
  }

  String getClusterId() {
    return clusterId;
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is no cursor of this cluster. */
  public ChangeCursor parseChangeCursor(String text) {
    return ChangeCursor.parseCursor(text, clusterId, this::getShardIndex);
  }

  RemoteCalls getRemoteCalls() {
    return remoteCalls;
  }

  int getShardIndex(int slot) {
    return getSlotMap().getOwner(slot);
  }

  /** Says why this node cannot serve {@code slot} itself. */
  String describeRefusal(int slot) {
    if (!ownsSlot(slot)) {
      return "node %s does not store slot %d; in this region, node %s does"
          .formatted(nodeId, slot, forwarder.getRouting().getRegionVoterId(getShardIndex(slot)));
    }
    LocalReplicaView replica = getServingView();
    if (isReadReplica && replica != null && replica.slots().canRead(slot)) {
      return "node %s is a read replica, and answers only tagged or READONLY reads"
          .formatted(nodeId);
    }
    return serving
        ? "node %s has no copy of slot %d yet".formatted(nodeId, slot)
        : "node %s is not serving: %s".formatted(nodeId, supervisor.describeOutage());
  }

  /** Returns true if a write that starts now is stamped after {@code operation}. */
  boolean isCoordinating(Operation operation) {
    return !replicaRefusesWrites
        && !operation.request.settings.options.bulk
        && operation.coordinator != null
        && operation.coordinator.equals(getServingView());
  }

  void startOperation(Operation operation) {
    operation.sequence = ++lastSequence;
    long nowNanos = clock.getMonotonicNanos();
    operation.deadlineNanos = operation.request.settings.computeDeadlineNanos(nowNanos);
    attemptOperation(operation, nowNanos);
  }

  /** Runs {@code task} on the I/O thread. Thread-safe. */
  void executeTask(Runnable task) {
    thread.getEventLoop().execute(task);
  }

  void attemptOperation(Operation operation, long nowNanos) {
    if (!rejectLateOperation(operation, nowNanos)
        && !(operation.write && handoffQueue.tryDeferWrite(operation, /* refused= */ false))) {
      routeOperation(operation, nowNanos);
    }
  }

  void resumeWrite(Operation write, long nowNanos) {
    if (!rejectLateOperation(write, nowNanos)) {
      routeOperation(write, nowNanos);
    }
  }

  private void routeOperation(Operation operation, long nowNanos) {
    if (operation.write) {
      inheritWriteFence(operation.slot);
    }
    RequestSettings settings = operation.request.settings;
    LocalReplicaView replica = getServingView();
    if (replica == null
        || !(operation.write ? ownsSlot(operation.slot) : replica.slots().canRead(operation.slot))
        || prefersPeer(operation, replica)
        || defersToVoter(settings)) {
      forwardOperation(operation, null);
      return;
    }
    RequestOptions options = copyOptions(settings, operation.deadlineNanos - nowNanos);
    if (operation.write) {
      operation.coordinator = replica;
      handoffQueue.recordSubmission(operation);
      replica
          .instance()
          .replica()
          .submitWrite(operation.key, operation.value, options, new LocalWrite(operation, replica));
    } else {
      replica
          .reader()
          .readAsync(operation.key, operation.slot, options, new LocalRead(operation, replica));
    }
  }

  /** Orders the writes of a moved slot after those that were abandoned at its previous owner. */
  private void inheritWriteFence(int slot) {
    SlotMap map = getSlotMap();
    if (map.getEpoch(slot) > 0) {
      forwarder.inheritWriteFence(map.getOwner(slot), slot);
    }
  }

  /**
   * A read replica coordinates no write. After a pause, the votes for a local write wait behind all
   * that the replica has missed.
   */
  private boolean prefersPeer(Operation operation, LocalReplicaView replica) {
    RequestSettings settings = operation.request.settings;
    if (isReadReplica) {
      return operation.write && !settings.local;
    }
    return operation.write
        && !(settings.local || settings.options.bulk || operation.overlapping)
        && replica.instance().replica().isResuming();
  }

  boolean rejectLateOperation(Operation operation, long nowNanos) {
    if (operation.write
        && thread.getStallDetector().countStalls(nowNanos)
            != operation.request.settings.stallCount) {
      String detail = "node " + nodeId + " was paused, and the write may have waited meanwhile";
      operation.completeOperation(Outcome.createFailure(ErrorCode.UNAVAILABLE, detail));
      return true;
    }
    if (operation.write && operation.request.isAbandoned(nowNanos)) {
      operation.completeOperation(
          Outcome.createFailure(ErrorCode.UNAVAILABLE, ErrorDetails.ABANDONED_WRITE));
      return true;
    }
    if (operation.deadlineNanos - nowNanos <= 0) {
      ErrorCode code = operation.write ? ErrorCode.UNAVAILABLE : ErrorCode.DEADLINE;
      operation.completeOperation(Outcome.createFailure(code, "the deadline passed in a queue"));
      return true;
    }
    return false;
  }

  private void forwardOperation(Operation operation, @Nullable String refusal) {
    RequestSettings settings = operation.request.settings;
    if (operation.isOrdered() && !hasMovedAway(operation.slot, settings)) {
      String detail = refusal == null ? describeRefusal(operation.slot) : refusal;
      operation.completeOperation(Outcome.createFailure(ErrorCode.UNAVAILABLE, detail));
    } else if (settings.local && settings.usesLeases && !operation.write) {
      operation.completeOperation(
          Outcome.createFailure(ErrorCode.UNAVAILABLE, LeaseGrant.FORWARDING_REQUIRED));
    } else {
      int targetShardIndex = getShardIndex(operation.slot);
      Runnable replyListener =
          operation.write && operation.isOrdered()
              ? handoffQueue.recordForwarding(operation, targetShardIndex)
              : () -> {};
      remoteCalls.forwardOperation(
          targetShardIndex,
          operation,
          outcome -> {
            if (outcome.errorCode == ErrorCode.UNKNOWN) {
              forwarder.recordAbandonedSlot(targetShardIndex, operation.slot);
            }
            replyListener.run();
            receiveOutcome(operation, outcome);
          });
    }
  }

  private void receiveOutcome(Operation operation, Outcome outcome) {
    if (outcome.isValueOmitted()) {
      operation.valueFetcher =
          () -> {
            beginPipeline();
            startOperation(operation);
          };
    }
    finishAttempt(operation, outcome);
  }

  private void handleLocalFailure(Operation operation, ErrorCode code, String message) {
    operation.coordinator = null;
    if (code != ErrorCode.UNAVAILABLE) {
      finishAttempt(operation, Outcome.createFailure(code, message));
    } else if (!rejectLateOperation(operation, clock.getMonotonicNanos())
        && !(operation.write && handoffQueue.tryDeferWrite(operation, /* refused= */ true))) {
      forwardOperation(operation, message);
    }
  }

  /**
   * An untagged write that got {@code BUSY} did nothing, and waits for another attempt in the first
   * half of its time. That slows its connection down, since pipelines rarely handle errors.
   */
  private void finishAttempt(Operation operation, Outcome outcome) {
    RequestSettings settings = operation.request.settings;
    if (outcome.errorCode != ErrorCode.BUSY
        || !operation.write
        || settings.tagged
        || operation.overlapping
        || operation.deadlineNanos - clock.getMonotonicNanos()
            < settings.options.timeoutNanos / 2) {
      operation.completeOperation(outcome);
      return;
    }
    long delayNanos =
        FIRST_RETRY_DELAY_NANOS << Math.min(operation.busyCount++, MAX_RETRY_DOUBLINGS);
    Runnable retry =
        () -> {
          beginPipeline();
          attemptOperation(operation, clock.getMonotonicNanos());
        };
    var _ = thread.getEventLoop().schedule(retry, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Runs on the I/O thread. */
  private final class LocalRead implements RequestCallback<ReadResult> {
    private final Operation operation;
    private final LocalReplicaView replica;

    LocalRead(Operation operation, LocalReplicaView replica) {
      this.operation = operation;
      this.replica = replica;
    }

    @Override
    public void onSuccess(ReadResult result) {
      mergeSessionClock(operation.request.settings.token, replica);
      operation.refused = result.refused;
      int confidence = Confidence.roundDown(result.confidence);
      Outcome outcome = Outcome.createRead(result.row, confidence, result.path);
      if (outcome.isValueOmitted()) {
        operation.valueFetcher = () -> fetchValue(outcome);
      }
      operation.completeOperation(outcome);
    }

    private void fetchValue(Outcome gated) {
      RowStore store = replica.instance().storage().rowStore();
      Row row = new Row();
      row.clientId = operation.request.settings.options.clientId;
      if (store.readCachedRow(operation.key, 0, operation.key.length, row)) {
        completeFetch(gated, row);
      } else {
        store.loadRow(
            operation.key, row, loaded -> executeTask(() -> completeFetch(gated, loaded)));
      }
    }

    /** A newer version is stale in no more cases, so the read keeps its confidence and path. */
    private void completeFetch(Outcome gated, @Nullable Row row) {
      if (row == null || row.version < gated.version || !replica.slots().canRead(operation.slot)) {
        onFailure(ErrorCode.UNAVAILABLE, "node " + nodeId + " cannot read the value now");
      } else {
        mergeSessionClock(operation.request.settings.token, replica);
        Outcome fetched =
            operation.request.admitOutcome(
                Outcome.createRead(row, gated.confidenceBillionths, gated.path),
                operation.preallocatedBytes);
        operation.preallocatedBytes = Math.max(operation.preallocatedBytes, fetched.valueLength);
        if (operation.request.settings.options.tokenless && fetched.version > gated.version) {
          long nowNanos = clock.getMonotonicNanos();
          replica
              .reader()
              .awaitSettledRows(
                  operation.slot,
                  operation.slot + 1,
                  operation.request.settings.computeDeadlineNanos(nowNanos) - nowNanos,
                  () -> operation.completeOperation(fetched),
                  this::onFailure);
        } else {
          operation.completeOperation(fetched);
        }
      }
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      handleLocalFailure(operation, code, message);
    }
  }

  /** Runs on any thread. */
  private final class LocalWrite implements RequestCallback<Long> {
    private final Operation operation;
    private final LocalReplicaView replica;

    LocalWrite(Operation operation, LocalReplicaView replica) {
      this.operation = operation;
      this.replica = replica;
    }

    @Override
    public boolean isAbandoned() {
      return operation.request.wasAbandoned();
    }

    @Override
    public void onSuccess(Long version) {
      executeTask(
          () -> {
            handoffQueue.recordOutcome(operation, /* mayHaveVersion= */ true);
            replicaRefusesWrites =
                replicaRefusesWrites
                    && clock.getMonotonicNanos() - lastDiskRefusalNanos < DISK_REFUSAL_MEMORY_NANOS;
            mergeSessionClock(operation.request.settings.token, replica);
            operation.completeOperation(Outcome.createWrite(version));
          });
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      recordWriteFailure(code, replica, operation.slot);
      executeTask(
          () -> {
            handoffQueue.recordOutcome(operation, code == ErrorCode.UNKNOWN);
            if (message.startsWith(ErrorDetails.SLOW_DISK_PREFIX)) {
              replicaRefusesWrites = true;
              lastDiskRefusalNanos = clock.getMonotonicNanos();
            }
            handleLocalFailure(operation, code, message);
          });
    }
  }
}
