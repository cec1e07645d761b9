package dev.currant.simulation.client;

import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.check.AvailabilityCheck;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.check.ExpiryCheck;
import dev.currant.simulation.check.LinearizabilityCheck;
import dev.currant.simulation.check.UpdateCheck;
import dev.currant.simulation.check.WriteOrderCheck;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.LoggedRows;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One client per region. They send calls, merge session tokens and record the history. */
public final class Clients {
  private static final long REROUTE_DELAY_NANOS = Durations.MILLISECOND;

  /** Two attempts, each of five round trips. */
  private static final int MAX_UPDATE_HOP_COUNT = 20;

  /** The share of the reads for any node that are sent from the reading region instead. */
  private static final double READING_REGION_SHARE = 0.3;

  private static final long MAX_REROUTE_NANOS = 5 * Durations.SECOND;

  private final Shard shard;
  private final SimulationContext context;
  private final DiskCopyCheck diskCopyCheck;
  private final AvailabilityCheck availabilityCheck;
  private final LinearizabilityCheck linearizability = new LinearizabilityCheck();
  private final WriteOrderCheck writeOrderCheck = new WriteOrderCheck();
  private final UpdateCheck updateCheck = new UpdateCheck();
  private final WrittenValues writtenValues;
  private final ExpiryCheck expiryCheck;
  private final OperationBuffer history = new OperationBuffer();
  private final long[] clockSkewNanos;
  private final OptionalInt readingRegion;

  /** Indexed by the shard, the client's region and the node. */
  private final @Nullable Connection[][][] connections;

  private final Map<ReadPath, Long> dynamicReadCounts = new EnumMap<>(ReadPath.class);
  private long acknowledgedWriteCount;
  private int openCallCount;
  private IntConsumer acknowledgementListener = _ -> {};

  public Clients(Shard shard, DiskCopyCheck diskCopyCheck, AvailabilityCheck availabilityCheck) {
    this.shard = shard;
    this.context = shard.getContext();
    this.diskCopyCheck = diskCopyCheck;
    LoggedRows loggedRows = shard.getCluster().getLoggedRows();
    this.expiryCheck = new ExpiryCheck(loggedRows::trackRows, loggedRows::isCommitted);
    this.availabilityCheck = availabilityCheck;

    this.writtenValues = new WrittenValues(context, shard.getScenario());
    int regionCount = shard.getScenario().streamRegions().max().orElseThrow() + 1;
    this.readingRegion = shard.getScenario().findReadingRegion();
    long clockErrorNanos = shard.getScenario().clockErrorNanos;
    this.connections =
        new Connection[shard.getCluster().getShards().size()][regionCount][shard.getNodes().size()];
    this.clockSkewNanos = new long[regionCount];
    Arrays.setAll(clockSkewNanos, _ -> context.drawUpTo(clockErrorNanos) - clockErrorNanos / 2);
  }

  void sendCall(Call call) {
    if (!call.isWrite && !call.pinned) {
      if (readingRegion.isPresent() && context.drawBoolean(READING_REGION_SHARE)) {
        call.regionIndex = readingRegion.getAsInt();
        call.nodeIndex = call.regionIndex;
      }
      call.nodeIndex = shard.drawNodeInRegion(call.nodeIndex);
    }
    sendCalls(List.of(call));
  }

  /** Sends {@code calls}, which share a region and a node, in one segment of one connection. */
  void sendCalls(List<Call> calls) {
    calls.forEach(this::startCall);
    int shardIndex = shard.getCluster().drawPresumedOwner(calls.getFirst().keyIndex).getIndex();
    calls.forEach(call -> call.shardIndex = shardIndex);
    transmitCalls(calls);
  }

  /** Sends a call whose slot was refused to the other shard, as a forwarding node would. */
  boolean tryOtherShard(Call call) {
    long elapsedNanos = context.getNowNanos() - call.sentNanos;
    if (elapsedNanos > MAX_REROUTE_NANOS) {
      return false;
    }
    call.errorCode = null;
    call.shardIndex = 1 - call.shardIndex;
    call.isRerouted = true;
    context
        .events()
        .scheduleAfter(REROUTE_DELAY_NANOS + elapsedNanos / 16, () -> transmitCalls(List.of(call)));
    return true;
  }

  /**
   * Sends a read that a read replica has refused to its region's voter, or else to any, as the
   * server does.
   */
  void forwardToVoter(Call call) {
    call.errorCode = null;
    Scenario scenario = shard.getScenario();
    call.nodeIndex =
        scenario.isInReadingRegion(call.nodeIndex)
            ? context.random().nextInt(scenario.replicaCount)
            : scenario.getRegion(call.nodeIndex);
    if (call.session != null) {
      call.foreignSessionClock = getSessionClock(call.session.token(), call.nodeIndex);
    }
    context.events().scheduleAfter(1, () -> transmitCalls(List.of(call)));
  }

  private void transmitCalls(List<Call> calls) {
    Call first = calls.getFirst();
    Connection connection = openConnection(first, false);
    if (connection == null) {
      calls.forEach(call -> call.replyWithError(ErrorCode.UNAVAILABLE, "no connection"));
    } else {
      long delayNanos = shard.getNetwork().drawDelayNanos(first.regionIndex, first.nodeIndex);
      calls.forEach(
          call ->
              connection.sendRequest(
                  context.events(),
                  delayNanos,
                  hasExpiringKey(call) ? call : new BoundedRequest(call)));
    }
  }

  /** Sends {@code request} for {@code call}; on a new connection if it has {@code stallNanos}. */
  void sendRequest(Call call, Request request, long stallNanos) {
    startCall(call);
    Connection connection = openConnection(call, stallNanos > 0);
    long delayNanos = shard.getNetwork().drawDelayNanos(call.regionIndex, call.nodeIndex);
    Objects.requireNonNull(connection, "the node must be running")
        .sendRequest(context.events(), delayNanos + stallNanos, request);
  }

  private void startCall(Call call) {
    call.sentNanos = context.getNowNanos();
    call.precedesFinalization = call.condition != null && !shard.getCluster().supportsUpdates();
    call.clientClockNanos =
        shard.getScenario().clientsSendClock
            ? MachineClock.EPOCH_NANOS + call.sentNanos + clockSkewNanos[call.regionIndex]
            : Request.NO_CLIENT_CLOCK;
    if (call.session != null) {
      call.foreignSessionClock = getSessionClock(call.session.token(), call.nodeIndex);
    }
    if (call.isWrite) {
      call.writeId = writtenValues.createWrite(call.keyIndex);
    } else if (call.session == null && shard.getScenario().sendsTokenlessReads) {
      call.isTokenless = true;
    }
    call.startPosition = linearizability.getPosition(call.keyIndex);
    openCallCount++;
  }

  /** Called on the node, at the moment at which it replies. */
  void transmitReply(Call call) {
    if (!hasUpdatedKey(call)) {
      recordWriteOrder(call);
    }
    if (call.hasSucceeded()) {
      diskCopyCheck.checkExposedVersion(
          call.keyIndex,
          hasExpiringKey(call)
              ? expiryCheck.findStoredVersion(call.keyIndex, call.version)
              : call.version,
          call.isWrite);
      if (!shard.getScenario().clientsSendClock && hasJustResumed(call)) {
        call.exemptFromStaleness();
      }
      if (shard.getScenario().isWithinTimingAssumption()) {
        checkLinearizability(call);
      }
    }
    boolean isCounted =
        hasCountedTimeout(call)
            && !isBackfillAfterPurge(call)
            && !mayFollowSequencerChange(call)
            && !precedesFinalization(call)
            && !awaitedRewriteInMove(call)
            && shard.getNetwork().isConnected(call.regionIndex, call.nodeIndex);
    if (isCounted && call.hasSucceeded()) {
      availabilityCheck.countSuccess(computeShardMask(call), call.nodeIndex, call.sentNanos);
    } else if (isCounted && isRefusedBackfill(call)) {
      countUnlessPurgeIsLogged(call);
    } else if (isCounted) {
      countFailure(call);
    }
    long delayNanos = shard.getNetwork().drawDelayNanos(call.nodeIndex, call.regionIndex);
    context.events().scheduleAfter(delayNanos, () -> finishCall(call));
  }

  /**
   * Between distant regions, the round trips of an update can exceed the default timeout. A read of
   * an overdue row waits for one, its rewrite.
   */
  private boolean hasCountedTimeout(Call call) {
    if (call.condition == null && !call.errorMessage.equals(ErrorDetails.EXPIRY_UNCONFIRMED)) {
      return call.timeoutNanos == Call.DEFAULT_TIMEOUT_NANOS;
    }
    long longestDelayNanos =
        Arrays.stream(shard.getScenario().delayNanos)
            .flatMapToLong(Arrays::stream)
            .max()
            .orElseThrow();
    return call.timeoutNanos
        >= Math.max(
            Call.DEFAULT_TIMEOUT_NANOS,
            MAX_UPDATE_HOP_COUNT * (longestDelayNanos + shard.getScenario().heartbeatNanos));
  }

  /**
   * A fault outside a healthy quorum can change the sequencer, which may discard a plain write, or
   * lose the receipt of an update's first attempt.
   */
  private boolean mayFollowSequencerChange(Call call) {
    return call.errorCode == ErrorCode.UNKNOWN
        && call.errorMessage.contains(
            call.condition == null
                ? "an atomic update of the key overtook"
                : "first attempt is lost")
        && context.getNowNanos() - call.sentNanos < call.timeoutNanos
        && !availabilityCheck.wereAllVotersHealthy(call.sentNanos);
  }

  /** The open journal/bug-970-overdue-row-waits-for-a-handoff.md. */
  private boolean awaitedRewriteInMove(Call call) {
    return call.errorMessage.equals(ErrorDetails.EXPIRY_UNCONFIRMED)
        && shard.getCluster().isMoving(call.keyIndex);
  }

  boolean precedesFinalization(Call call) {
    return call.precedesFinalization && call.errorMessage.contains("finalize-upgrade");
  }

  /** The open part of journal/bug-10-stopped-clock-without-clock-option.md. */
  private boolean hasJustResumed(Call call) {
    Node node = shard.getCluster().getShard(call.shardIndex).getNode(call.nodeIndex);
    return shard.getScenario().exemptsUndetectedStops && node.precedesStopDetection(call.sentNanos);
  }

  /**
   * A call needs the shards that it was sent to, its key's owner, and both if the key is moving.
   */
  private int computeShardMask(Call call) {
    return call.isRerouted || shard.getCluster().isMoving(call.keyIndex)
        ? 0b11
        : (1 << call.shardIndex) | (1 << shard.getCluster().getOwner(call.keyIndex).getIndex());
  }

  /** An estimate may be stale. A plain {@code GET} has confidence 1, and so gets none. */
  private static void checkLinearizability(Call call) {
    if (call.isSkipped) {
      LinearizabilityCheck.checkRead(
          call.startPosition, call.version, call.observedId != ReadRecord.MISSING_VALUE, call);
    } else if (call.isWrite) {
      LinearizabilityCheck.checkWrite(call.startPosition, call.version, call);
    } else if (call.isTokenless
        && !call.hasFallenBack()
        && (call.confidence == 1 || call.path != ReadPath.ESTIMATE)) {
      LinearizabilityCheck.checkRead(
          call.startPosition, call.version, call.writeId != ReadRecord.MISSING_VALUE, call);
    }
  }

  /**
   * A rewrite gives a value of such a key a second version, which only {@link UpdateCheck} allows.
   */
  private boolean hasUpdatedKey(Call call) {
    return call.keyIndex >= shard.getScenario().keyCount;
  }

  private boolean hasExpiringKey(Call call) {
    return call.keyIndex >= shard.getScenario().getFirstExpiringKeyIndex();
  }

  private void recordWriteOrder(Call call) {
    if (call.hasSucceeded()) {
      writeOrderCheck.recordVersion(call.writeId, call.version);
    }
    if (call.isWrite && (call.hasSucceeded() || call.errorCode == ErrorCode.UNKNOWN)) {
      writeOrderCheck.addWrite(
          new WriteOrderCheck.Write(
              call.writeId,
              call.shardIndex,
              call.keyIndex,
              call.sentNanos,
              context.getNowNanos(),
              call.maxReplacedVersion,
              call.hasSucceeded()));
    }
  }

  private void countFailure(Call call) {
    availabilityCheck.countFailure(computeShardMask(call), call.nodeIndex, call.sentNanos, call);
  }

  /** A voter must refuse backfills from its seal on, which its next log batch records. */
  private void countUnlessPurgeIsLogged(Call call) {
    NodeProcess process =
        shard.getCluster().getShard(call.shardIndex).getNode(call.nodeIndex).getProcess();
    CompletableFuture<Boolean> isSealed = new CompletableFuture<>();
    Consumer<Boolean> verdict =
        hasSeal -> {
          if (isSealed.complete(hasSeal) && !hasSeal) {
            countFailure(call);
          }
        };
    Objects.requireNonNull(process)
        .getStorage()
        .observeNextBatch(batch -> verdict.accept(batch.purgeState().sealedClock() > 0));
    context.events().scheduleAfter(Call.DEFAULT_TIMEOUT_NANOS, () -> verdict.accept(false));
  }

  private static boolean isRefusedBackfill(Call call) {
    return call.isBackfill && call.errorMessage.equals(ErrorDetails.BACKFILL_AFTER_PURGE);
  }

  /** A refusal is justified if a disk shows that an owner of the key has begun a purge. */
  private boolean isBackfillAfterPurge(Call call) {
    if (!isRefusedBackfill(call)) {
      return false;
    }
    int slot = shard.getKeySpace().getSlot(call.keyIndex);
    return shard.getCluster().getShard(call.shardIndex).getVoters().stream()
        .map(Node::getDisk)
        .anyMatch(
            disk ->
                disk.getPurgeState().sealedClock() > 0 || disk.getInheritedPurgeBound(slot) > 0);
  }

  void finishCall(Call call) {
    openCallCount--;
    if (hasUpdatedKey(call) && !hasExpiringKey(call)) {
      updateCheck.addOperation(
          call.describeOperation(
              context.getNowNanos(), shard.getScenario().isWithinTimingAssumption()));
    } else if (!hasUpdatedKey(call)) {
      call.recordOperation(history, context.getNowNanos());
    }
    context.trace().recordValue(call.version ^ call.replySessionClock);
    if (context.trace().isLogging()) {
      context.trace().logLine(call.toString());
    }
    if (call.hasSucceeded()) {
      if (call.session != null) {
        call.mergeReplyClocks(
            call.session.token(),
            call.nodeIndex,
            call.replySessionClock,
            shard.getScenario().replicaCount);
      }
      if (call.isWrite) {
        acknowledgedWriteCount++;
        acknowledgementListener.accept(call.keyIndex);
      } else if (call.mode == ReadRecord.Mode.DYNAMIC) {
        countDynamicRead(call.path);
      }
      if ((call.isWrite || (call.isTokenless && !call.wasAnsweredByFallback()))
          && linearizability.recordReply(call.keyIndex, call.version)
          && call.isTokenless) {
        followNewVersion(call.keyIndex);
      }
    }
    call.completionListener.accept(call);
  }

  private void followNewVersion(int keyIndex) {
    if (context.getNowNanos() < shard.getScenario().getTrafficEndNanos()) {
      int regionIndex = context.random().nextInt(shard.getScenario().replicaCount);
      context
          .events()
          .scheduleAfter(1, () -> sendCall(new Call(this, false, keyIndex, regionIndex)));
    }
  }

  /** Returns null if the node is down or cut off from the region. */
  private @Nullable Connection openConnection(Call call, boolean isDedicated) {
    int regionIndex = call.regionIndex;
    int nodeIndex = call.nodeIndex;
    NodeProcess process =
        shard.getCluster().getShard(call.shardIndex).getNode(nodeIndex).getProcess();
    if (process == null || !shard.getNetwork().isConnected(regionIndex, nodeIndex)) {
      return null;
    }
    if (isDedicated) {
      return new Connection(process.drawRequestHandler());
    }
    Connection connection = connections[call.shardIndex][regionIndex][nodeIndex];
    if (connection == null
        || connection.isClosed()
        || context.drawBoolean(shard.getScenario().reconnectProbability)) {
      connection = new Connection(process.drawRequestHandler());
      connections[call.shardIndex][regionIndex][nodeIndex] = connection;
    }
    return connection;
  }

  /** {@code listener} gets the key index of each write when its sender learns of its success. */
  void setAcknowledgementListener(IntConsumer listener) {
    acknowledgementListener = listener;
  }

  void countDynamicRead(ReadPath path) {
    dynamicReadCounts.merge(path, 1L, Long::sum);
  }

  WrittenValues getWrittenValues() {
    return writtenValues;
  }

  public WriteOrderCheck getWriteOrderCheck() {
    return writeOrderCheck;
  }

  public ExpiryCheck getExpiryCheck() {
    return expiryCheck;
  }

  public UpdateCheck getUpdateCheck() {
    return updateCheck;
  }

  public OperationBuffer getHistory() {
    return history;
  }

  /** Returns how many calls still wait for their outcome. */
  public int getOpenCallCount() {
    return openCallCount;
  }

  public long getDynamicReadCount(ReadPath path) {
    return dynamicReadCounts.getOrDefault(path, 0L);
  }

  public long getAcknowledgedWriteCount() {
    return acknowledgedWriteCount;
  }

  /** As the server: with one region, a read replica's replies raise only the voter's entry. */
  long getSessionClock(SessionToken token, int nodeIndex) {
    return shard.getScenario().replicaCount == 1 && shard.getNodes().size() > 1
        ? token.getHighestClock()
        : token.getHighestForeignClock(nodeIndex);
  }
}
