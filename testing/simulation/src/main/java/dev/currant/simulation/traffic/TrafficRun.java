package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.history.HistoryChecker;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.LinearizabilityCheck;
import dev.currant.simulation.load.Flow;
import dev.currant.simulation.load.LoadGenerator;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.FaultInjector;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.runtime.Trace;
import dev.currant.simulation.storage.KeySpace;
import dev.currant.simulation.storage.SimulatedRowStore;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Runs one traffic scenario on the calling thread. The same settings give the same run. */
public final class TrafficRun {
  private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;
  private static final int DRAIN_SECONDS = 3;

  private final TrafficPlan plan;
  private final EventQueue events = new EventQueue();
  private final Shard shard;
  private final LoadGenerator generator;
  private final HistoryChecker checker;
  private final TrafficStatistics statistics;
  private final IdealGate idealGate;
  private final List<RegionClient> clients = new ArrayList<>();
  private final Consumer<TrafficCall> replyListener = this::transmitReply;
  private final OperationBuffer history = new OperationBuffer();

  /** In the order of sending. */
  private final ArrayDeque<TrafficCall> uncheckedCalls = new ArrayDeque<>();

  private final Int2LongOpenHashMap committedVersions = new Int2LongOpenHashMap();
  private final LinearizabilityCheck linearizability = new LinearizabilityCheck();
  private final boolean tokenless;
  private int writeCount;
  private int batchCount;

  private TrafficRun(TrafficSettings settings) {
    plan = new TrafficPlan(settings);
    tokenless = settings.tokenless();
    generator = new LoadGenerator(events, plan.random, plan.scenario.replicaCount);
    SplittableRandom random = new SplittableRandom(settings.seed());
    shard =
        new Cluster(new SimulationContext(events, random, new Trace(events, null)), plan.scenario)
            .getShard(0);
    checker = new HistoryChecker(plan.saleKeys::get);
    idealGate = new IdealGate(plan);
    statistics = new TrafficStatistics(plan, idealGate);
  }

  public static TrafficResult runScenario(TrafficSettings settings) {
    TrafficRun run = new TrafficRun(settings);
    run.runEvents();
    // The fault simulation checks durability; these runs have no final reads.
    return run.statistics.buildResult(settings, run.checker.finishCheck(Long.MAX_VALUE));
  }

  private void runEvents() {
    events.scheduleAt(SECOND, () -> shard.getNodes().forEach(this::prepareNode));
    shard.getVoters().forEach(voter -> clients.add(new RegionClient(shard, voter.getIndex())));
    new FaultInjector(shard).scheduleFaults(() -> {});
    for (Flow flow : plan.flows) {
      generator.scheduleFlow(
          flow, (keyIndex, regionIndex) -> sendCall(flow, flow.isWrite, keyIndex, regionIndex));
    }
    checkHistoryPeriodically();
    events.scheduleAt(
        plan.convertToNanos(TrafficPlan.MEASURED_SECONDS + DRAIN_SECONDS), events::stopRun);
    events.runUntilStopped();
    if (!uncheckedCalls.isEmpty()) {
      throw new IllegalStateException(
          "a request has no outcome %d s after the traffic ended".formatted(DRAIN_SECONDS));
    }
  }

  private void prepareNode(Node node) {
    NodeProcess process = Objects.requireNonNull(node.getProcess());

    SimulatedRowStore rowStore = process.getStorage().getRowStore();
    rowStore.setCatalog(plan.mix, plan.hasWarmCache);
    rowStore.setInstallListener(
        entry -> {
          if (Versions.getCoordinatorIndex(entry.getVersion()) == node.getIndex()) {
            committedVersions.mergeLong(
                KeySpace.decodeKeyIndex(entry.getKey()), entry.getVersion(), Math::max);
          }
        });
    if (node.getIndex() == TrafficPlan.FAR_REGION) {
      idealGate.sampleGapPeriodically(process.getReplica(), shard);
    }
  }

  private void sendCall(Flow flow, boolean isWrite, int keyIndex, int regionIndex) {
    if ((plan.activeRegionMask & (1 << regionIndex)) == 0
        && events.getNowNanos() >= plan.convertToNanos(0)) {
      return;
    }
    List<TrafficCall> calls = new ArrayList<>(1);
    calls.add(startCall(flow, isWrite, keyIndex, regionIndex));
    if (flow.equals(plan.batchFlow)) {
      while (calls.size() < TrafficPlan.BATCH_ROW_COUNT) {
        calls.add(startCall(flow, isWrite, flow.keyIndexes.getAsInt(), regionIndex));
      }
      batchCount++;
      calls.forEach(call -> call.batchId = batchCount);
    }
    clients.get(regionIndex).sendCalls(calls);
  }

  private TrafficCall startCall(Flow flow, boolean isWrite, int keyIndex, int regionIndex) {
    TrafficCall call =
        new TrafficCall(flow, isWrite, keyIndex, regionIndex, events.getNowNanos(), replyListener);
    boolean isSaleKey = plan.saleKeys.get(keyIndex);
    call.fixedValueBytes = isSaleKey ? plan.saleValueBytes : 0;
    call.startPosition = linearizability.getPosition(keyIndex);
    if (isWrite) {
      call.writeId = writeCount++;
      call.isDelete =
          isSaleKey && plan.saleDeleteShare > 0 && plan.random.nextDouble() < plan.saleDeleteShare;
    } else {
      call.isTokenless = tokenless;
      call.confidence = tokenless ? 1 : flow.confidences.getAsDouble();
      call.committedVersion = committedVersions.get(keyIndex);
    }
    uncheckedCalls.add(call);
    return call;
  }

  private void transmitReply(TrafficCall call) {
    events.scheduleAfter(
        shard.getNetwork().drawDelayNanos(call.nodeIndex, call.regionIndex),
        () -> receiveReply(call));
  }

  private void receiveReply(TrafficCall call) {
    call.receivedNanos = events.getNowNanos();
    clients.get(call.regionIndex).recordReply(call);
    statistics.addCall(call);
    if (tokenless && call.hasSucceeded()) {
      checkOrder(call);
    }
    if (call.isWrite() && call.errorCode == null) {
      generator.maybeScheduleFollower(
          call.flow, () -> sendCall(call.flow, false, call.keyIndex, TrafficPlan.FAR_REGION));
    }
  }

  private void checkOrder(TrafficCall call) {
    if (call.isWrite) {
      LinearizabilityCheck.checkWrite(call.startPosition, call.version, call);
    } else {
      LinearizabilityCheck.checkRead(
          call.startPosition, call.version, call.writeId != ReadRecord.MISSING_VALUE, call);
    }
    linearizability.recordReply(call.keyIndex, call.version);
  }

  private void checkHistoryPeriodically() {
    while (!uncheckedCalls.isEmpty() && uncheckedCalls.element().receivedNanos != 0) {
      statistics.addCallInSendOrder(uncheckedCalls.element());
      uncheckedCalls.remove().recordOperation(history);
    }
    checker.addOperations(history);
    history.clearOperations();
    checker.checkUntil(
        uncheckedCalls.isEmpty() ? events.getNowNanos() : uncheckedCalls.element().sentNanos);
    events.scheduleAfter(CHECK_INTERVAL_NANOS, this::checkHistoryPeriodically);
  }
}
