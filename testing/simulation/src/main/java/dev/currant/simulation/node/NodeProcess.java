package dev.currant.simulation.node;

import dev.currant.core.ReplicaNode;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.ReplicaEnvironment;
import dev.currant.core.spi.RowBatch;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.SimulatedStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One incarnation of a node: the real replica, wired to the simulated environment. */
public final class NodeProcess {
  private static final int READER_THREAD_COUNT = 2;
  private static final double LOST_BATCH_PROBABILITY = 0.02;
  private static final double LATE_BATCH_PROBABILITY = 0.02;

  private final Shard shard;
  private final SimulationContext context;
  private final Node node;

  private final ProcessScheduler scheduler;
  private final SimulatedThread replicaThread;
  private final SimulatedThread catchUpThread;
  private final SimulatedStorage storage;
  private final FeatureLevel featureLevel;
  private final ReplicaNode replica;
  private final PollStalls pollStalls;
  private final List<RequestHandler> requestHandlers = new ArrayList<>();
  private ReplicaState loggedState = ReplicaState.RECOVERING;
  private long timerNanos = Long.MAX_VALUE;
  private long faultPauseEndNanos;
  private boolean outlivedByServer;
  private long newestPacketSendNanos;

  NodeProcess(Shard shard, Node node, FeatureLevel featureLevel) {
    Scenario scenario = shard.getScenario();
    this.shard = shard;
    this.context = shard.getContext();
    this.node = node;

    scheduler = new ProcessScheduler(context, scenario.meanPointsPerPreemption);
    replicaThread = scheduler.createThread(scenario.socketBufferPacketCount, this::pollReplica);
    pollStalls = new PollStalls(context, replicaThread);
    catchUpThread = scheduler.createThread(0, () -> {});
    storage =
        new SimulatedStorage(
            context,
            scheduler,
            scenario.storageProfile,
            node.getDiskConditions(),
            node.getDisk(),
            shard.getCluster()::recordLogBatch);
    this.featureLevel = featureLevel;
    ReplicaEnvironment environment =
        new ReplicaEnvironment(
            new PreemptibleClock(),
            context.random().split(),
            this::executeOnReplicaThread,
            this::sendPacket,
            this::sendBatch,
            storage,
            storage.getRowStore(),
            new SimulatedCatchUpSource(shard, node, this),
            featureLevel,
            CalibrationStore.NONE);
    BitSet initialSlots = shard.getCluster().selectInitialSlots(shard.getIndex());
    replica =
        new ReplicaNode(
            scenario.createReplicaConfig(node.getIndex()),
            environment,
            node.getDisk().recoverState(),
            new MoveEnvironment(
                shard.getIndex(),
                initialSlots,
                storage.getSlotCopies(),
                new SimulatedMoveTransport(shard, node, this)));
    shard.getCluster().observeStart(node, this);
    replica.setReadReplicaIds(shard.listReadReplicas(node.getIndex()));
    for (int count = 0; count < READER_THREAD_COUNT; count++) {
      requestHandlers.add(new RequestHandler(shard, scheduler, replica, storage.getRowStore()));
    }
    replicaThread.scheduleIteration();
  }

  public void executeOnReplicaThread(Runnable task) {
    if (outlivedByServer) {
      context.events().scheduleAfter(0, task);
      return;
    }
    replicaThread.execute(task);
    scheduler.passPreemptionPoint();
  }

  private void sendPacket(int peerIndex, byte[] packet, int length) {
    scheduler.passPreemptionPoint();

    Node peer = shard.getNode(peerIndex);
    long sendNanos = context.getNowNanos();
    long stopEndNanos = node.getClock().getStopEndNanos();
    shard
        .getNetwork()
        .sendDatagram(
            node.getIndex(),
            peerIndex,
            packet,
            length,
            copy -> deliverPacket(peer, copy, sendNanos, stopEndNanos));
  }

  /** The rows can be lost or late, and can reach a later incarnation of the peer. */
  private void sendBatch(int peerIndex, long stagingId, RowBatch rows) {
    if (!shard.getNetwork().isConnected(node.getIndex(), peerIndex)
        || (shard.getScenario().injectsBatchFaults
            && context.drawBoolean(LOST_BATCH_PROBABILITY))) {
      return;
    }
    long delayNanos = shard.getNetwork().drawDelayNanos(node.getIndex(), peerIndex);
    if (shard.getScenario().injectsBatchFaults && context.drawBoolean(LATE_BATCH_PROBABILITY)) {
      delayNanos += context.drawUpTo(Durations.SECOND);
    }
    Runnable delivery =
        () -> {
          NodeProcess process = shard.getNode(peerIndex).getProcess();
          if (process != null) {
            process.catchUpThread.execute(() -> process.replica.stageBatch(stagingId, rows));
          }
        };
    context.events().scheduleAfter(delayNanos, delivery);
  }

  private static void deliverPacket(
      Node receiver, byte[] packet, long sendNanos, long senderStopEndNanos) {
    NodeProcess process = receiver.getProcess();
    if (process != null) {
      process.replicaThread.offerInput(
          () -> {
            process.replica.receivePacket(packet, packet.length);
            // A sender that shared the receiver's stop did not keep running, so it cannot reveal
            // it.
            if (senderStopEndNanos != receiver.getClock().getStopEndNanos()) {
              process.newestPacketSendNanos = Math.max(process.newestPacketSendNanos, sendNanos);
            }
          });
    }
  }

  private void pollReplica() {
    pollStalls.beginPoll();
    long dueNanos = node.getClock().convertToTrueNanos(replica.poll(this::finishPollStep));
    node.recordStopDetection(newestPacketSendNanos);

    if (dueNanos < timerNanos) {
      timerNanos = dueNanos;
      context.events().scheduleAt(dueNanos, this::fireTimer);
    }
    ReplicaState state = replica.getState();
    if (state != loggedState) {
      loggedState = state;
      node.logEvent(state.toString());
    }
    shard.getCluster().observeSlots(node, replica.getSlotAccess());
    node.observeState(state);
  }

  private void finishPollStep() {
    pollStalls.finishStep();
    scheduler.passPreemptionPoint();
  }

  private void fireTimer() {
    if (context.getNowNanos() >= timerNanos) {
      timerNanos = Long.MAX_VALUE;
      replicaThread.scheduleIteration();
    }
  }

  void updateReadReplicas() {
    replicaThread.execute(() -> replica.setReadReplicaIds(shard.listReadReplicas(node.getIndex())));
  }

  void stopReplica() {
    replicaThread.execute(replica::stopReplica);
  }

  /** Follows the end of a stopped replica. Each request of its server must still get an outcome. */
  void finishRequests() {
    outlivedByServer = true;
    context.events().scheduleAfter(0, replicaThread::runRemainingTasks);
    context.events().scheduleAfter(0, storage.getRowStore()::failLoads);
  }

  void killProcess() {
    scheduler.killThreads();
    storage.settleUnsyncedData();
    requestHandlers.forEach(RequestHandler::resetConnections);
  }

  /**
   * Runs {@code pauseAction}, which pauses threads until {@code endNanos}, inside a coming task.
   */
  void injectPause(long endNanos, Runnable pauseAction) {
    faultPauseEndNanos = Math.max(faultPauseEndNanos, endNanos);
    scheduler.deferPause(pauseAction);
  }

  /** Stalls the replica thread repeatedly until {@code endNanos}. */
  void injectStalls(long endNanos, long maxStallNanos) {
    faultPauseEndNanos = Math.max(faultPauseEndNanos, endNanos);
    pollStalls.startStalls(endNanos, maxStallNanos);
  }

  /** Returns whether a fault pauses one of the threads, or has failed a flush. */
  public boolean isImpaired() {
    return context.getNowNanos() < faultPauseEndNanos || storage.hasFlushFailed();
  }

  /** Returns the handler of one of the reader threads. */
  public RequestHandler drawRequestHandler() {
    return requestHandlers.get(context.random().nextInt(requestHandlers.size()));
  }

  public Replica getReplica() {
    return replica;
  }

  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  public SimulatedStorage getStorage() {
    return storage;
  }

  int getShardIndex() {
    return shard.getIndex();
  }

  public ProcessScheduler getScheduler() {
    return scheduler;
  }

  public MachineClock getMachineClock() {
    return node.getClock();
  }

  SimulatedThread getReplicaThread() {
    return replicaThread;
  }

  SimulatedThread getCatchUpThread() {
    return catchUpThread;
  }

  /** The machine's clock, with a preemption point on each side of a reading. */
  private final class PreemptibleClock implements Clock {
    @Override
    public long getMonotonicNanos() {
      scheduler.passPreemptionPoint();
      long monotonicNanos = node.getClock().getMonotonicNanos();
      scheduler.passPreemptionPoint();
      return monotonicNanos;
    }

    @Override
    public long getWallNanos() {
      long wallNanos = node.getClock().getWallNanos();
      scheduler.passPreemptionPoint();
      return wallNanos;
    }
  }
}
