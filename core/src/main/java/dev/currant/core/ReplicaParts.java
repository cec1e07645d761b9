package dev.currant.core;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.expiry.ExpiryPromiser;
import dev.currant.core.gate.Gate;
import dev.currant.core.gate.PauseRecovery;
import dev.currant.core.gate.QuorumReads;
import dev.currant.core.gate.QuorumResponder;
import dev.currant.core.gate.ReadCoordinator;
import dev.currant.core.gate.ReaderFactory;
import dev.currant.core.handoff.SlotMover;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.hold.StallMargin;
import dev.currant.core.hold.VoteHold;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.BulkPacer;
import dev.currant.core.replication.CatchUp;
import dev.currant.core.replication.ControlEntries;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.GenerationFilter;
import dev.currant.core.replication.GroupCommit;
import dev.currant.core.replication.OverdueRelay;
import dev.currant.core.replication.PurgeAgreement;
import dev.currant.core.replication.PurgeGossip;
import dev.currant.core.replication.Recovery;
import dev.currant.core.replication.Replicator;
import dev.currant.core.replication.StagedBatches;
import dev.currant.core.replication.VotePublisher;
import dev.currant.core.replication.WriteCoordinator;
import dev.currant.core.sequencer.ExpirySweeper;
import dev.currant.core.sequencer.Sequencer;
import dev.currant.core.sequencer.SequencerSelector;
import dev.currant.core.sequencer.UpdateCoordinator;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.ReplicaEnvironment;

/** Constructs the parts of a replica. Each depends only on those above it. */
final class ReplicaParts {
  final LocalReplica local;
  final PeerSet peers;
  final EntryTable table;
  final Estimator estimator;
  final HeldKeys heldKeys;
  final ExpiryPromiser promiser;
  final Gate gate;
  final PauseRecovery pauseRecovery;
  final GroupCommit commit;
  final VoteHold hold;
  final StallMargin stallMargin;
  final Replicator replicator;
  final OverdueRelay overdueRelay;
  final StagedBatches stagedBatches;

  final CatchUp catchUp;
  final GenerationFilter generations;
  final Recovery recovery;
  final SlotMover mover;
  final PurgeGossip purgeGossip;
  final PurgeAgreement purgeAgreement;
  final QuorumReads quorumReads;
  final QuorumResponder quorumResponder;
  final BulkPacer bulkPacer;
  final WriteCoordinator writes;
  final SequencerSelector sequencerSelector;
  final Sequencer sequencer;
  final UpdateCoordinator updates;
  final ExpirySweeper sweeper;
  final ReadCoordinator reads;
  final ReaderFactory readers;
  final HeartbeatPolicy heartbeats;

  ReplicaParts(
      ReplicaConfig config,
      ReplicaEnvironment environment,
      RecoveredState recovered,
      MoveEnvironment moves) {
    local = new LocalReplica(config, environment, recovered, moves);
    peers = new PeerSet(local);
    table = new EntryTable(config.replicaCount(), config.writeQuorum());
    estimator = new Estimator(config, moves.shardIndex());
    heldKeys = new HeldKeys(local, peers);
    promiser = new ExpiryPromiser(local, peers);
    gate = new Gate(local, peers, table, estimator, heldKeys, promiser);
    pauseRecovery = new PauseRecovery(local, peers, gate);
    commit = new GroupCommit(local, peers, promiser);
    hold = new VoteHold(local, peers);
    stallMargin = new StallMargin(local, peers);
    VotePublisher publisher = new VotePublisher(local, peers, table, commit, hold, heldKeys);
    replicator =
        new Replicator(local, peers, table, commit, publisher, estimator, gate::getHorizonNanos);
    overdueRelay = new OverdueRelay(peers, table);
    stagedBatches = new StagedBatches(local, peers, table, replicator);

    catchUp = new CatchUp(local, peers, replicator, publisher);
    generations = new GenerationFilter(local, commit);
    recovery = new Recovery(local, peers, commit, replicator, generations);
    mover =
        new SlotMover(
            local,
            peers,
            new ControlEntries(local, peers, table, commit, replicator),
            catchUp,
            estimator,
            gate::getCausalHorizonNanos);
    purgeGossip = new PurgeGossip(local, peers, replicator);
    quorumReads = new QuorumReads(local, peers, table, replicator);
    quorumResponder = new QuorumResponder(local, peers, table);
    reads = new ReadCoordinator(local, peers, table, gate, quorumReads, this::requiresDiskFailover);
    readers = new ReaderFactory(local, table, gate, reads, estimator, this::requestExpiry);
    bulkPacer = new BulkPacer(local, peers, commit, readers::getTotalAnswerCount);
    ReplicaReader reader = readers.createReader(local::executeUnlessStopped);
    writes = new WriteCoordinator(local, peers, table, commit, replicator, bulkPacer, reader);
    sequencerSelector = new SequencerSelector(local, peers, writes, commit);
    sequencer =
        new Sequencer(local, peers, table, commit, replicator, writes, sequencerSelector, reader);
    updates =
        new UpdateCoordinator(
            local, peers, replicator, writes, sequencerSelector, sequencer, reader);
    sweeper = new ExpirySweeper(local, peers, updates);
    local.installationListener = sweeper::observeInstallation;
    purgeAgreement = new PurgeAgreement(local, peers, table, commit, purgeGossip, writes);
    heartbeats = new HeartbeatPolicy(local, peers, readers, writes, bulkPacer);
  }

  private void requestExpiry(byte[] key) {
    sweeper.requestExpiry(key);
  }

  private boolean requiresDiskFailover(long nowNanos) {
    return writes.requiresDiskFailover(nowNanos);
  }
}
