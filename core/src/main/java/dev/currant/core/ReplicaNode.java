package dev.currant.core;

import dev.currant.core.api.ReaderTimer;
import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.ShardCreation;
import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.ReplicaEnvironment;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.Times;
import dev.currant.core.time.VoterWallClocks;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link Replica} that both the server and the simulation run. */
public final class ReplicaNode implements Replica {
  private static final String STOPPED_MESSAGE = "the replica stopped";

  private final ReplicaParts parts;
  private final LocalReplica local;
  private final PacketReceiver receiver;
  private final PacketSender sender;
  private volatile boolean isolated;
  private volatile boolean renewalImpossible;

  public ReplicaNode(
      ReplicaConfig config,
      ReplicaEnvironment environment,
      RecoveredState recovered,
      MoveEnvironment moves) {
    this.parts = new ReplicaParts(config, environment, recovered, moves);
    this.local = parts.local;
    this.receiver = new PacketReceiver(parts, this::stopReplica);
    this.sender = new PacketSender(parts);
    parts.replicator.restorePending(recovered.pendingEntries());
  }

  @Override
  public void receivePacket(byte[] packet, int length) {
    if (local.getState() != ReplicaState.STOPPED) {
      receiver.receivePacket(ByteBuffer.wrap(packet, 0, length), local.getNowNanos());
    }
  }

  @Override
  public long poll() {
    return poll(() -> {});
  }

  /**
   * As {@link #poll()}, and runs {@code stepListener} between its steps, where a test can stall.
   */
  public long poll(Runnable stepListener) {
    long nowNanos = local.getNowNanos();
    if (local.getState() == ReplicaState.STOPPED) {
      return nowNanos + Times.SECOND;
    }
    if (parts.catchUp.hasDiscardedDisk()) {
      stopReplica();
      return nowNanos + Times.SECOND;
    }
    parts.writes.recordActivity(nowNanos);
    local.clock.slewTowardWallClock(nowNanos);
    stepListener.run();
    receiver.applySegments(nowNanos);
    stepListener.run();
    parts.stagedBatches.removeExpiredBatches(nowNanos);
    if (parts.heldKeys.isUpdateDue(nowNanos)) {
      parts.heldKeys.updateRequests(
          parts.readers.getTotalAnswerCount(),
          parts.readers.getRefusalCount(),
          parts.hold.isSurging(nowNanos),
          nowNanos);
    }
    stepListener.run();
    parts.gate.publishSnapshot(nowNanos);
    stepListener.run();
    parts.pauseRecovery.recordPoll(nowNanos);
    isolated = parts.peers.isIsolated(nowNanos) || parts.writes.health.hasStalledStreams();
    renewalImpossible =
        local.isVoting()
            && local.config.writeQuorum() == local.config.replicaCount()
            && 1 + parts.peers.countReachableVoters(nowNanos) < local.config.writeQuorum()
            && !parts.replicator.voterRules.holdsRenewal();
    long nextReadNanos = parts.reads.pollReads(nowNanos);
    stepListener.run();
    parts.replicator.lossAgreement.pollAgreement(nowNanos);
    parts.recovery.advanceState(nowNanos);
    parts.catchUp.startFetchIfNeeded(nowNanos);
    parts.purgeAgreement.pollAgreement(nowNanos);
    stepListener.run();
    long nextMoveNanos = parts.mover.advanceMove(nowNanos);
    long nextWriteNanos = Math.min(nextMoveNanos, pollWritesAndUpdates(nowNanos));
    stepListener.run();
    parts.replicator.pollReplication(nowNanos);
    if (local.config.isReadReplica()) {
      parts.overdueRelay.relayOverdueEntries(parts.gate.getCausalHorizonNanos(), nowNanos);
    }
    stepListener.run();
    local.timers.runDueActions(nowNanos);
    stepListener.run();
    long nextRequestNanos = parts.quorumReads.sendDueRequests(nowNanos);
    stepListener.run();
    long nextPacketNanos = sender.sendDuePackets(local.getNowNanos());
    stepListener.run();
    long nextNanos =
        Math.min(
            Math.min(nextRequestNanos, nextPacketNanos),
            Math.min(nextWriteNanos, parts.commit.getNextDueNanos()));
    return Math.min(nextNanos, Math.min(nextReadNanos, local.timers.getNextDueNanos()));
  }

  private long pollWritesAndUpdates(long nowNanos) {
    parts.replicator.voterRules.pollRules(parts.updates::requestRewrite, nowNanos);
    local.renewals.removeEndedRenewals(nowNanos);
    long nextNanos = parts.sweeper.sweepDeadlines(nowNanos);
    nextNanos = Math.min(nextNanos, parts.updates.pollUpdates(nowNanos));
    nextNanos = Math.min(nextNanos, parts.sequencer.startBatches(nowNanos));
    nextNanos = Math.min(nextNanos, parts.writes.pollWrites(nowNanos));
    parts.sequencer.reserveBatches(nowNanos);
    return nextNanos;
  }

  @Override
  public void setReadReplicaIds(Set<Integer> memberIds) {
    parts.peers.setReadReplicaIds(memberIds);
  }

  @Override
  public void setActiveMove(@Nullable SlotMove move, CompletedMoves completedMoves) {
    parts.mover.setActiveMove(move, completedMoves);
  }

  @Override
  public void setAnsweringNodeCount(int nodeCount) {
    parts.estimator.getErrorBudget().setAnsweringNodeCount(nodeCount);
  }

  @Override
  public void receiveMoveMessage(byte[] message) {
    parts.mover.receiveMessage(message);
  }

  @Override
  public SlotAccess getSlotAccess() {
    return local.slots;
  }

  @Override
  public void stopReplica() {
    local.setState(ReplicaState.STOPPED);
    parts.catchUp.cancelFetch();
    parts.mover.cancelFetch();
    parts.updates.failAllRequests(STOPPED_MESSAGE);
    parts.writes.refuseUnstampedWrites(STOPPED_MESSAGE);
    parts.replicator.abandonWrites(STOPPED_MESSAGE);
    parts.reads.failAllReads();
  }

  @Override
  public boolean forceRecovery() {
    if (parts.recovery.tryForceRecovery()) {
      parts.mover.permitCopyLoss();
      return true;
    }
    // At W = N no voter can be excluded, so the recovery ends without the override.
    return local.config.writeQuorum() == local.config.replicaCount()
        && !parts.generations.isShardEmpty();
  }

  @Override
  public ShardCreation createShard(boolean wasErased) {
    if (local.config.replicaIndex() != 0) {
      throw new IllegalStateException(
          "createShard was called on member " + local.config.replicaIndex() + ", not on voter 0");
    }
    if (local.getState() == ReplicaState.STOPPED) {
      return ShardCreation.RESTARTING;
    }
    ShardCreation result = parts.generations.createShard(wasErased);
    if (result == ShardCreation.RESTARTING) {
      stopReplica();
    }
    return result;
  }

  @Override
  public boolean hasShardData() {
    return local.hasShardData();
  }

  @Override
  public void markDiskLost() {
    parts.recovery.markDiskLost();
  }

  @Override
  public Generation getGeneration() {
    return local.purgeBound.getGeneration();
  }

  @Override
  public SequencedMap<String, String> describeStatus() {
    return StatusReport.describeStatus(parts);
  }

  @Override
  public void repairRows(
      List<Entry> rows, long donorClock, long donorVisibleThrough, Runnable onAccepted) {
    if (local.getState() != ReplicaState.STOPPED) {
      local.observeVoterClock(donorClock);
      boolean isAdmitted = parts.replicator.lossAgreement.tryAdmitRepair(donorVisibleThrough);
      parts.replicator.acceptRepairedRows(
          isAdmitted ? rows : List.of(), donorVisibleThrough, onAccepted);
    }
  }

  @Override
  public ReplicaState getState() {
    return local.getState();
  }

  @Override
  public boolean answersBeforeServing() {
    return parts.gate.answersBeforeServing();
  }

  @Override
  public boolean isResuming() {
    return parts.pauseRecovery.isResuming();
  }

  @Override
  public boolean hasSlowWrites() {
    return parts.writes.health.isSlow() || parts.writes.health.hasStalledStreams();
  }

  @Override
  public boolean isIsolated() {
    return isolated;
  }

  @Override
  public boolean isRenewalImpossible() {
    return renewalImpossible;
  }

  @Override
  public boolean hasCongestedLink() {
    return sender.hasCongestedLink();
  }

  @Override
  public void reportForwardingQueue(long durationNanos) {
    parts.catchUp.reportQueue(durationNanos);
  }

  @Override
  public boolean isDiskSlow() {
    return parts.commit.isDiskSlow(local.getNowNanos())
        || local.environment.rowStore().hasLoadBacklog();
  }

  @Override
  public boolean isOverloadedByWrites() {
    return parts.writes.isOverloaded();
  }

  @Override
  public boolean isOverloadedByUpdates() {
    return parts.updates.isOverloaded();
  }

  @Override
  public long predictUpdateWaitNanos() {
    return parts.updates.predictWaitNanos();
  }

  @Override
  public CompletableFuture<Long> flushVisibleRows() {
    return parts.commit.requestNextBatch();
  }

  @Override
  public long getSessionClock() {
    return local.getSessionClock();
  }

  @Override
  public long getCommittedPurgeBound() {
    return local.purgeBound.getCommittedBound();
  }

  @Override
  public long getPurgeBound() {
    return local.purgeBound.getKnownBound();
  }

  @Override
  public long estimateWriteAgeNanos(VoterWallClocks.TimedWrite write) {
    return local.wallClocks.estimateAgeNanos(
        write, local.getNowNanos(), local.environment.clock().getWallNanos());
  }

  @Override
  public boolean lacksVoterWallClocks() {
    return local.wallClocks.lacksReadings();
  }

  @Override
  public long getShardLeadMillis() {
    return local.deadlineClock.getShardLeadMillis(local.getNowNanos());
  }

  @Override
  public long getUnixMillis() {
    return local.deadlineClock.getUnixMillis(local.getNowNanos());
  }

  @Override
  public long getShardClock() {
    return local.getShardClockAt(local.getNowNanos());
  }

  @Override
  public long getVotingStartClock() {
    return parts.recovery.getVotingStartClock();
  }

  @Override
  public ReplicaReader createReader(Executor readerExecutor) {
    return parts.readers.createReader(readerExecutor);
  }

  @Override
  public ReplicaReader createReader(Executor readerExecutor, ReaderTimer readerTimer) {
    return parts.readers.createReader(readerExecutor, readerTimer);
  }

  @Override
  public void submitWrite(
      byte[] key, byte @Nullable [] value, RequestOptions options, RequestCallback<Long> callback) {
    parts.writes.submitWrite(key, value, options, callback);
  }

  @Override
  public void submitBatch(RowBatch rows, RequestOptions options, RequestCallback<Long> callback) {
    parts.writes.submitBatch(rows, options, callback);
  }

  @Override
  public void submitUpdates(
      byte[] key,
      List<Update> updates,
      RequestOptions options,
      RequestCallback<List<UpdateReply>> callback) {
    parts.updates.submitUpdates(key, updates, options, callback);
  }

  @Override
  public BooleanSupplier watchReservations(List<byte[]> keys) {
    return parts.replicator.voterRules.watchReservations(keys);
  }

  @Override
  public void stageBatch(long stagingId, RowBatch rows) {
    parts.stagedBatches.stageBatch(stagingId, rows);
  }
}
