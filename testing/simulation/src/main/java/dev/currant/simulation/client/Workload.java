package dev.currant.simulation.client;

import dev.currant.history.ReadRecord;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.load.Flow;
import dev.currant.simulation.load.LoadGenerator;
import dev.currant.simulation.load.ZipfDistribution;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.scenario.TrafficPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Generates the open-loop traffic of a scenario, and the reads that follow replies. */
public final class Workload {
  private static final int SESSION_COUNT = 16;
  private static final double SESSION_PROBABILITY = 0.3;

  private static final List<Integer> FALLBACK_MILLIS = List.of(0, 5, 5, 40, 300);

  private static final double BATCH_PROBABILITY = 0.15;
  private static final int MAX_BATCH_ROW_COUNT = 5;
  private static final double BACKFILL_PROBABILITY = 0.03;
  private static final double LATE_BACKFILL_PROBABILITY = 0.002;

  /**
   * One in this many keys gets almost only backfills, since one other write would hide them all.
   */
  private static final int BACKFILLED_KEY_INTERVAL = 4;

  /** The other requests go to a node that is down, paused or catching up all the same. */
  private static final double FAILOVER_PROBABILITY = 0.6;

  private final Shard shard;
  private final Scenario scenario;
  private final SimulationContext context;
  private final SplittableRandom random;
  private final Clients clients;
  private final LoadGenerator generator;

  /** Each of the first N uses one node only, so its token never makes that node wait. */
  private final List<Session> sessions = new ArrayList<>();

  private int lastBatchId = Request.NO_BATCH;

  public Workload(Shard shard, Clients clients) {
    this.shard = shard;
    this.scenario = shard.getScenario();
    this.context = shard.getContext();
    this.random = context.random();
    this.clients = clients;
    this.generator = new LoadGenerator(context.events(), random, scenario.replicaCount);
    for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
      sessions.add(new Session(sessionId, new SessionToken("simulation", scenario.replicaCount)));
    }
  }

  public void scheduleTraffic() {
    for (TrafficPhase phase : scenario.trafficPhases) {
      generator.scheduleFlow(createFlow(phase, /* isWrite= */ false), this::sendRead);
      Flow writes = createFlow(phase, /* isWrite= */ true);
      writes.isFollowedAt = _ -> context.drawBoolean(phase.followerProbability());
      generator.scheduleFlow(
          writes, (keyIndex, regionIndex) -> sendWrites(writes, keyIndex, regionIndex));
    }
  }

  private Flow createFlow(TrafficPhase phase, boolean isWrite) {
    ZipfDistribution keys =
        new ZipfDistribution(phase.keyCount(), isWrite ? phase.writeSkew() : phase.readSkew());
    return new Flow(
        isWrite,
        phase.startNanos(),
        phase.endNanos(),
        isWrite ? phase.writesPerSecond() : phase.readsPerSecond(),
        () -> phase.firstKeyIndex() + keys.drawKeyIndex(random));
  }

  private void sendRead(int keyIndex, int regionIndex) {
    Call call = createRoutedCall(false, keyIndex, regionIndex);
    drawReadOptions(call);
    call.completionListener = this::followInSession;
    clients.sendCall(call);
  }

  /** Sends one write, or a batch in which a key can occur twice. */
  private void sendWrites(Flow flow, int keyIndex, int regionIndex) {
    Call first = createRoutedCall(true, keyIndex, regionIndex);
    first.isBackfill =
        context.getNowNanos() < scenario.backfillEndNanos
            ? isBackfilledKey(first.keyIndex) != context.drawBoolean(BACKFILL_PROBABILITY)
            : context.drawBoolean(LATE_BACKFILL_PROBABILITY);
    List<Call> calls = new ArrayList<>(List.of(first));
    if (context.drawBoolean(BATCH_PROBABILITY)) {
      first.batchId = ++lastBatchId;
      for (int remaining = random.nextInt(MAX_BATCH_ROW_COUNT); remaining > 0; remaining--) {
        Call call = new Call(clients, true, flow.keyIndexes.getAsInt(), first.regionIndex);
        call.nodeIndex = first.nodeIndex;
        call.session = first.session;
        call.timeoutNanos = first.timeoutNanos;
        call.batchId = first.batchId;
        call.isBackfill = first.isBackfill;
        if (call.isBackfill || !isBackfilledKey(call.keyIndex)) {
          calls.add(call);
        }
      }
    }
    calls.forEach(call -> followOutcome(call, flow));
    clients.sendCalls(calls);
  }

  private static boolean isBackfilledKey(int keyIndex) {
    return keyIndex % BACKFILLED_KEY_INTERVAL == 2;
  }

  private void followOutcome(Call call, Flow flow) {
    call.completionListener =
        _ -> {
          followInSession(call);
          if (call.hasSucceeded()) {
            generator.maybeScheduleFollower(flow, () -> followWrite(call));
          } else if (scenario.rewritesUnknownWrites
              && call.errorCode == ErrorCode.UNKNOWN
              && context.getNowNanos() < scenario.getTrafficEndNanos()) {
            rewriteKey(call);
          }
        };
  }

  private void rewriteKey(Call unknownWrite) {
    Call call =
        new Call(clients, true, unknownWrite.keyIndex, drawOtherRegion(unknownWrite.nodeIndex));
    call.session = unknownWrite.session;
    call.isBackfill = unknownWrite.isBackfill;
    context.events().scheduleAfter(1, () -> clients.sendCall(call));
  }

  private Call createRoutedCall(boolean isWrite, int keyIndex, int regionIndex) {
    Call call = new Call(clients, isWrite, keyIndex, regionIndex);
    if (context.drawBoolean(scenario.remoteRequestProbability)
        || (isSuspected(shard.getNode(call.nodeIndex))
            && context.drawBoolean(FAILOVER_PROBABILITY))) {
      call.nodeIndex = drawOtherRegion(call.regionIndex);
    }
    if (context.drawBoolean(SESSION_PROBABILITY)) {
      int sessionId = random.nextInt(SESSION_COUNT);
      call.session = sessions.get(sessionId < scenario.replicaCount ? call.nodeIndex : sessionId);
      call.pinned = sessionId < scenario.replicaCount;
    }
    if (context.drawBoolean(scenario.shortTimeoutProbability)) {
      call.timeoutNanos = Durations.MILLISECOND * random.nextInt(1, 100);
    }
    return call;
  }

  private void drawReadOptions(Call call) {
    call.confidence = scenario.confidences.get(random.nextInt(scenario.confidences.size()));
    if (context.drawBoolean(scenario.quorumReadProbability)) {
      call.mode = ReadRecord.Mode.QUORUM;
    }
    if (scenario.fallbackProbability > 0 && context.drawBoolean(scenario.fallbackProbability)) {
      call.fallbackNanos = context.drawElement(FALLBACK_MILLIS) * Durations.MILLISECOND;
    }
  }

  /**
   * Uses the key in another region right after the write's acknowledgement, without its token. Only
   * the gate and the clocks then keep a read current and a write's version higher.
   */
  private void followWrite(Call write) {
    boolean isWrite = context.drawBoolean(0.2);
    Call call = new Call(clients, isWrite, write.keyIndex, drawOtherRegion(write.nodeIndex));
    call.isBackfill = isWrite && write.isBackfill;
    if (!isWrite && context.drawBoolean(0.3)) {
      drawReadOptions(call);
    }
    clients.sendCall(call);
  }

  /** Lets the session read the same key in another region, at a p that leaves only the token. */
  private void followInSession(Call previous) {
    if (previous.session == null
        || previous.session.id() < scenario.replicaCount
        || !previous.hasSucceeded()
        || !context.drawBoolean(scenario.sessionHopProbability)) {
      return;
    }
    Call call = new Call(clients, false, previous.keyIndex, random.nextInt(scenario.replicaCount));
    call.session = previous.session;
    call.confidence = 0;
    call.completionListener = this::followInSession;
    context.events().scheduleAfter(1, () -> clients.sendCall(call));
  }

  private int drawOtherRegion(int regionIndex) {
    int regionCount = scenario.replicaCount;
    return (regionIndex + 1 + random.nextInt(Math.max(1, regionCount - 1))) % regionCount;
  }

  private static boolean isSuspected(Node node) {
    NodeProcess process = node.getProcess();
    return process == null || process.isImpaired() || !node.isServing();
  }
}
