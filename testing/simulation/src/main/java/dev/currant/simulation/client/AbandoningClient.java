package dev.currant.simulation.client;

import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.WriteFence;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A session that gives up on writes as the Java client and a forwarding node do, and then at once
 * writes the same key through any node. Some of its writes stall on a fresh connection.
 */
public final class AbandoningClient {
  /** Above the ids of the other sessions and batches. */
  private static final int FIRST_ID = 1 << 30;

  private static final long MAX_PROBE_INTERVAL_NANOS = 200 * Durations.MILLISECOND;
  private static final long MAX_WRITE_INTERVAL_NANOS = 100 * Durations.MILLISECOND;

  /** A probe corrects a wrong estimate of the shard's clock within this time. */
  private static final long MAX_WRONG_ESTIMATE_NANOS = Durations.SECOND;

  /** The other voters learn of a slot's opening within this time after the first. */
  private static final long MAX_OPENING_NANOS = Durations.SECOND;

  private final Shard shard;
  private final Scenario scenario;
  private final SimulationContext context;
  private final Clients clients;
  private final int regionIndex;
  private final Session session;

  /** By shard, since each has a clock of its own. */
  private final List<WriteFence> fences;

  /** Only a process that answered its last probe gets writes. */
  private final Set<NodeProcess> healthyProcesses = new HashSet<>();

  /**
   * By node: when the first write without a stall expired, among those since the last committed
   * one.
   */
  private final Map<Integer, Long> firstExpiryNanos = new HashMap<>();

  private int completedMoveCount;
  private long lastMoveNanos;

  public AbandoningClient(Shard shard, Clients clients, int regionIndex) {
    this.shard = shard;
    this.scenario = shard.getScenario();
    this.context = shard.getContext();
    this.clients = clients;
    this.regionIndex = regionIndex;
    this.fences = shard.getCluster().getShards().stream().map(_ -> new WriteFence()).toList();
    this.session =
        new Session(FIRST_ID + regionIndex, new SessionToken("simulation", scenario.replicaCount));
  }

  public void scheduleTraffic() {
    scheduleWithin(MAX_PROBE_INTERVAL_NANOS, this::sendProbes);
    scheduleNextKey();
  }

  private void observeCompletedMoves() {
    if (completedMoveCount < shard.getCluster().getCompletedMoveCount()) {
      completedMoveCount = shard.getCluster().getCompletedMoveCount();
      lastMoveNanos = context.getNowNanos();
    }
  }

  private void sendProbes() {
    observeCompletedMoves();
    long sentNanos = context.getNowNanos();
    for (Shard target : shard.getCluster().getShards()) {
      WriteFence fence = fences.get(target.getIndex());
      for (Node node : target.getVoters()) {
        long delayNanos = shard.getNetwork().drawDelayNanos(regionIndex, node.getIndex());
        context.events().scheduleAfter(delayNanos, () -> answerProbe(node, fence, sentNanos));
      }
    }
    scheduleWithin(MAX_PROBE_INTERVAL_NANOS, this::sendProbes);
  }

  private void answerProbe(Node node, WriteFence fence, long sentNanos) {
    NodeProcess process = node.getProcess();
    if (process == null || !node.isServing() || process.isImpaired()) {
      healthyProcesses.remove(process);
      return;
    }
    long shardClock = process.getReplica().getShardClock();
    boolean degraded = process.getReplica().isIsolated();
    Runnable receipt =
        () -> {
          fence.recordHealthReply(sentNanos, context.getNowNanos(), shardClock, degraded);
          healthyProcesses.add(process);
        };
    long delayNanos = shard.getNetwork().drawDelayNanos(node.getIndex(), regionIndex);
    context.events().scheduleAfter(delayNanos, receipt);
  }

  private void scheduleNextKey() {
    scheduleWithin(
        MAX_WRITE_INTERVAL_NANOS, () -> sendWrite(context.random().nextInt(scenario.keyCount)));
  }

  private void sendWrite(int keyIndex) {
    Call call = createCall(true, keyIndex);
    Shard target = shard.getCluster().drawPresumedOwner(keyIndex);
    call.shardIndex = target.getIndex();
    if (!healthyProcesses.contains(target.getNode(call.nodeIndex).getProcess())) {
      scheduleNextKey();
      return;
    }
    call.session = session;
    if (context.drawBoolean(0.3)) {
      call.timeoutNanos = Durations.MILLISECOND * context.random().nextInt(1, 300);
    }
    if (context.drawBoolean(0.2)) {
      call.batchId = FIRST_ID + context.random().nextInt(FIRST_ID);
    }
    Attempt attempt = new Attempt(call);
    clients.sendRequest(call, attempt, attempt.stallNanos);
    long endNanos =
        attempt.losesConnection ? attempt.expiryNanos : call.sentNanos + call.timeoutNanos;
    context.events().scheduleAt(endNanos, attempt::abandonWrite);
  }

  private void readKey(int keyIndex) {
    Call call = createCall(false, keyIndex);
    call.mode = ReadRecord.Mode.QUORUM;
    clients.sendCall(call);
  }

  /** The session reaches any node without delay, also across a partition. */
  private Call createCall(boolean isWrite, int keyIndex) {
    return new Call(clients, isWrite, keyIndex, context.random().nextInt(scenario.replicaCount));
  }

  private void scheduleWithin(long maxDelayNanos, Runnable action) {
    scheduleInTraffic(context.getNowNanos() + 1 + context.drawUpTo(maxDelayNanos), action);
  }

  private void scheduleInTraffic(long timeNanos, Runnable action) {
    if (timeNanos < scenario.getTrafficEndNanos()) {
      context.events().scheduleAt(timeNanos, action);
    }
  }

  /** Adds the bounds to a write, and drops a reply that the client no longer awaits. */
  private final class Attempt extends BoundedRequest {
    private final WriteFence fence;
    private final long expiryNanos;
    private final long stallNanos;
    private final boolean losesConnection = context.drawBoolean(0.2);
    private boolean finished;

    Attempt(Call call) {
      super(call);
      long nowNanos = context.getNowNanos();
      this.fence = fences.get(call.shardIndex);
      this.afterClock = fence.getAfterClock();
      this.expiryNanos = WriteFence.computeExpiryNanos(nowNanos, call.timeoutNanos, 0);
      this.beforeClock = fence.computeBeforeClock(nowNanos, expiryNanos);
      boolean stalls = context.drawBoolean(scenario.stalledWriteProbability);
      this.stallNanos = stalls ? 1 + context.drawUpTo(2 * call.timeoutNanos) : 0;
    }

    @Override
    public void replyToWrite(long version, long sessionClock) {
      if (acceptReply()) {
        firstExpiryNanos.remove(call.nodeIndex);
        call.replyToWrite(version, sessionClock);
      }
    }

    @Override
    public void replyWithError(ErrorCode code, String message) {
      if (code == ErrorCode.UNKNOWN) {
        long reportNanos = Math.max(expiryNanos, context.getNowNanos());
        context.events().scheduleAt(reportNanos, this::abandonWrite);
      } else if (acceptReply()) {
        // The bounds are valid for one shard only, so a refused slot causes no rerouting.
        call.errorCode = code;
        call.errorMessage = message;
        if (isExemptFromAvailability(message)) {
          clients.finishCall(call);
        } else {
          clients.transmitReply(call);
        }
      }
    }

    /**
     * A late write has to be refused. So may one that reached another region without delay, and
     * thus ahead of the clock that its AFTER came from, or one whose BEFORE missed a jump of it.
     */
    private boolean isExemptFromAvailability(String message) {
      if (message.equals(ErrorDetails.SLOT_NOT_SERVED) && !isSentToEstablishedOwner()) {
        return true;
      }
      if (stallNanos == 0 && message.startsWith(ErrorDetails.EXPIRED_WRITE_PREFIX)) {
        long firstNanos = firstExpiryNanos.merge(call.nodeIndex, context.getNowNanos(), Math::min);
        return call.sentNanos - firstNanos < MAX_WRONG_ESTIMATE_NANOS;
      }
      return stallNanos > 0 || (call.nodeIndex != regionIndex && message.endsWith("AFTER"));
    }

    /** Only the owner of a slot that is not moving, and has not just moved, must serve it. */
    private boolean isSentToEstablishedOwner() {
      observeCompletedMoves();
      return shard.getCluster().getOwner(call.keyIndex).getIndex() == call.shardIndex
          && !shard.getCluster().isMoving(call.keyIndex)
          && (completedMoveCount == 0 || call.sentNanos - lastMoveNanos >= MAX_OPENING_NANOS);
    }

    private boolean acceptReply() {
      if (finished || losesConnection) {
        return false;
      }
      finished = true;
      scheduleNextKey();
      return true;
    }

    void abandonWrite() {
      if (finished) {
        return;
      }
      finished = true;
      fence.recordAbandonedWrite(beforeClock);
      call.errorCode = ErrorCode.UNKNOWN;
      clients.finishCall(call);
      long nowNanos = context.getNowNanos();
      scheduleInTraffic(nowNanos + 1, () -> sendWrite(call.keyIndex));
      long arrivalNanos = Math.max(nowNanos, call.sentNanos + stallNanos);
      scheduleInTraffic(
          arrivalNanos + context.drawUpTo(MAX_WRITE_INTERVAL_NANOS), () -> readKey(call.keyIndex));
    }
  }
}
