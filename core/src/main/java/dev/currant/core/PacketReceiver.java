package dev.currant.core;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.replication.GenerationFilter.Verdict;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.wire.AttemptRecord;
import dev.currant.core.wire.BatchReference;
import dev.currant.core.wire.ConfirmationRecord;
import dev.currant.core.wire.CongestionNotice;
import dev.currant.core.wire.DeadlineClockReport;
import dev.currant.core.wire.DiscardRecord;
import dev.currant.core.wire.DiskReport;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.ExpiryBoundRecord;
import dev.currant.core.wire.GrantRecord;
import dev.currant.core.wire.HoldRecord;
import dev.currant.core.wire.HoldReport;
import dev.currant.core.wire.OutcomeRecord;
import dev.currant.core.wire.PacketFragments;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.PurgeStep;
import dev.currant.core.wire.ReceiptRecord;
import dev.currant.core.wire.RenewalRecord;
import dev.currant.core.wire.ReservationConflict;
import dev.currant.core.wire.ReservationRecord;
import dev.currant.core.wire.SequencerStatus;
import dev.currant.core.wire.StagedRecord;
import dev.currant.core.wire.StreamAck;
import dev.currant.core.wire.StreamRecord;
import dev.currant.core.wire.Watermark;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes peer datagrams and passes their sections on. Owned by the replica thread. */
final class PacketReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketReceiver.class);
  private static final long WARNING_INTERVAL_NANOS = 10 * Times.SECOND;

  private final ReplicaParts parts;
  private final LocalReplica local;
  private final Runnable stopAction;
  private final PacketHeader header;
  private final PacketFragments fragments = new PacketFragments();
  private long nextWarningNanos = Times.DISTANT_PAST;

  PacketReceiver(ReplicaParts parts, Runnable stopAction) {
    this.parts = parts;
    this.local = parts.local;
    this.stopAction = stopAction;
    this.header = new PacketHeader(local.config.replicaCount());
  }

  /** An exception from applying a well-formed packet is a bug, and so reaches the caller. */
  void receivePacket(ByteBuffer datagram, long nowNanos) {
    ByteBuffer buffer = fragments.reassemblePacket(datagram);
    if (buffer == null) {
      return;
    }
    List<PacketSection> sections = decodePacket(buffer, nowNanos);
    if (sections != null
        && !parts.purgeGossip.rejectConcurrentRecord(header)
        && mergeIncarnations()) {
      Peer peer = parts.peers.getPeer(header.senderIndex);
      if (echoesFutureTime(sections)) {
        stopRestoredReplica("has received a packet that this replica has not sent");
        return;
      }
      // No stream may open before the disk was compared with the peer's purge state.
      if (header.omitsPurgeState && !peer.isReachable(nowNanos)) {
        return;
      }
      Verdict verdict = parts.generations.checkPacket(peer, header);
      if (verdict == Verdict.STOP_REPLICA) {
        stopAction.run();
      }
      if (verdict == Verdict.DROP) {
        recordWallClock(peer, sections, nowNanos);
      }
      if (verdict != Verdict.ACCEPT || parts.purgeGossip.mayHoldLostEntries(peer, header)) {
        return;
      }
      if (!parts.purgeGossip.receiveHeader(peer, header)) {
        stopAction.run();
        return;
      }
      applyHeader(peer, nowNanos);
      for (PacketSection section : sections) {
        applySection(peer, section, nowNanos);
      }
    }
  }

  private void recordWallClock(Peer peer, List<PacketSection> sections, long nowNanos) {
    for (PacketSection section : sections) {
      if (section instanceof PeerStatus status) {
        parts.generations.recordWallClock(
            peer, header.sendNanos + status.wallOffsetNanos(), nowNanos);
      }
    }
  }

  private boolean echoesFutureTime(List<PacketSection> sections) {
    for (PacketSection section : sections) {
      if (section instanceof PeerStatus status && status.echoNanos() > local.getNowNanos()) {
        return true;
      }
    }
    return false;
  }

  /** This process may run from a restored memory snapshot, and so lack votes that it has cast. */
  private void stopRestoredReplica(String evidence) {
    LOGGER.warn("A peer {}; the replica stops, and its disk counts as old", evidence);
    local.environment.log().withdrawCompletenessProof();
    stopAction.run();
  }

  /** Fills {@link #header} and returns the sections, or null if the packet must be dropped. */
  private @Nullable List<PacketSection> decodePacket(ByteBuffer buffer, long nowNanos) {
    try {
      int senderLevel =
          PacketHeader.decodeFeatureLevel(buffer.mark(), local.config.shardFingerprint());
      if (!local.environment.featureLevel().acceptLevel(senderLevel)) {
        return null;
      }
      header.decodeFrom(buffer.reset(), local.config.shardFingerprint());
      if (!parts.peers.containsPeer(header.senderIndex)) {
        throw new IllegalArgumentException("sender index " + header.senderIndex + " is no peer's");
      }
      return PacketSection.decodeSections(buffer);
    } catch (IllegalArgumentException | BufferUnderflowException exception) {
      if (nowNanos >= nextWarningNanos) {
        nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
        LOGGER.warn("Dropped a peer packet: {}", exception.toString());
      }
      return null;
    }
  }

  /** Applies the segments that have arrived in order, unless the disk is too far behind. */
  void applySegments(long nowNanos) {
    parts.stallMargin.recordDelay(nowNanos);
    for (Peer peer : parts.peers.getAllPeers()) {
      IncomingStream stream = peer.getIncoming();
      boolean applied = true;
      while (applied && !parts.commit.isBacklogged()) {
        applied = stream.receiver.applyNextSegment(record -> applyRecord(peer, record, nowNanos));
      }
      peer.adoptReachedWatermark(nowNanos);
    }
  }

  /**
   * Every packet lists all incarnations, so a vote is never counted together with one that its
   * voter knew to be superseded.
   *
   * @return whether the packet is from the sender's newest incarnation to this one
   */
  private boolean mergeIncarnations() {
    int localIndex = local.config.replicaIndex();
    for (int index = 0; index < local.incarnations.length; index++) {
      if (header.incarnations[index] <= local.incarnations[index]
          || (index != header.senderIndex && isForeignToReadReplica())) {
        continue;
      }
      parts.purgeAgreement.abandonRound();
      if (index != localIndex) {
        local.incarnations[index] = header.incarnations[index];
        parts.peers.resetPeer(index);
        parts.replicator.voidVotes(index);
        parts.purgeGossip.voidVote(index);
      } else if (local.getState() == ReplicaState.RECOVERING) {
        local.incarnations[index] = drawIncarnationAbove(header.incarnations[index]);
        parts.peers.resetAllPeers();
      } else {
        stopRestoredReplica("knows a higher incarnation of this node");
        return false;
      }
    }
    return mergeReadReplicaIncarnation()
        && isIncarnationCurrent(header.senderIndex)
        && isIncarnationCurrent(localIndex);
  }

  /**
   * A read replica drops a packet of another generation. It must not pass on what that says of the
   * other voters either, since the clocks of two generations are unrelated.
   */
  private boolean isForeignToReadReplica() {
    return local.config.isReadReplica()
        && !header.omitsPurgeState
        && local.purgeBound.getGeneration().hasIdentity()
        && !local.purgeBound.getGeneration().equals(header.purgeState.generation());
  }

  /**
   * Returns whether the packet names the newest incarnation of the link's read replica, if any. A
   * read replica has no votes to void, so it can take a higher one in any state.
   */
  private boolean mergeReadReplicaIncarnation() {
    long incarnation = header.readReplicaIncarnation;
    if (local.config.isReadReplica()) {
      if (incarnation > local.readReplicaIncarnation) {
        local.readReplicaIncarnation = drawIncarnationAbove(incarnation);
        parts.peers.resetAllPeers();
      }
      return incarnation == local.readReplicaIncarnation;
    }
    Peer sender = parts.peers.getPeer(header.senderIndex);
    if (sender.isReadReplica() && incarnation > sender.readReplicaIncarnation) {
      parts.peers.resetReadReplica(sender.index, incarnation);
    }
    return incarnation >= sender.readReplicaIncarnation;
  }

  private boolean isIncarnationCurrent(int memberId) {
    return memberId >= local.incarnations.length
        || header.incarnations[memberId] == local.incarnations[memberId];
  }

  /**
   * Needed when the wall clock went back across a restart. The step is random, since an earlier
   * process may have answered the same incarnation just before it ended.
   */
  private long drawIncarnationAbove(long incarnation) {
    return incarnation + 1 + local.environment.random().nextInt(1 << 30);
  }

  private void applyHeader(Peer peer, long nowNanos) {
    if (peer.isReadReplica()) {
      // A link cannot become faster by more than its round trip.
      if (peer.recordPacket(header, nowNanos) > peer.getRoundTripNanos()) {
        LOGGER.info("Read replica {} shows that the local clock lost time", peer.index);
        parts.gate.discardHorizon();
      }
      return;
    }
    local.observeVoterClock(header.clock);
    parts.peers.recordIncarnations(peer, header.incarnations);
    boolean wasReachable = peer.isReachable(nowNanos);
    long lostNanos = peer.recordPacket(header, nowNanos);
    if (lostNanos > 0) {
      LOGGER.info(
          "The local clock lost {} ms, or the link from replica {} became faster; measuring again",
          lostNanos / Times.MILLISECOND,
          peer.index);
      parts.gate.discardHorizon();
      // A link cannot become faster by more than its round trip. A peer that was silent can reveal
      // a stop long after the writes that queued up in it.
      if (wasReachable && lostNanos > peer.getRoundTripNanos()) {
        parts.writes.recordPause(lostNanos, nowNanos);
      }
    }
  }

  private void applySection(Peer peer, PacketSection section, long nowNanos) {
    switch (section) {
      case PeerStatus status -> {
        peer.recordStatus(header, status, nowNanos);
        parts.writes.recordEchoes();
      }
      case CongestionNotice _ -> peer.pacer.recordCongestionNotice(nowNanos);
      case DeadlineClockReport report -> peer.recordDeadlineClockReport(report);
      case HoldReport report -> peer.recordHoldReport(header, report, nowNanos);
      case SequencerStatus status -> parts.sequencer.receiveStatus(peer, status, nowNanos);
      case DiskReport report -> parts.recovery.diskEvidence.receiveReport(peer, report, nowNanos);
      case PurgeStep step -> parts.purgeAgreement.receiveStep(peer, header, step, nowNanos);
      case StreamAck ack -> receiveAck(peer, ack);
      case Watermark watermark -> receiveWatermark(peer, watermark);
      case PacketSection.Segment segment -> receiveSegment(peer, segment);
      case PacketSection.Parity parity -> receiveParity(peer, parity);
      case PacketSection.StreamReset reset -> receiveReset(peer, reset.streamId());
      case PacketSection.QuorumRequest request ->
          parts.quorumResponder.receiveRequest(peer, request);
      case PacketSection.QuorumReply reply -> {
        local.expiryBound.raiseBound(reply.expiryBound());
        parts.quorumReads.receiveReply(peer, reply, nowNanos);
      }
    }
  }

  private void applyRecord(Peer peer, StreamRecord record, long nowNanos) {
    switch (record) {
      case EntryRecord entry when peer.isReadReplica() ->
          parts.replicator.receiveRelay(peer, entry, nowNanos);
      case EntryRecord entry -> parts.stagedBatches.receiveRecord(peer, entry, nowNanos);
      case BatchReference reference ->
          parts.stagedBatches.receiveReference(peer, reference, nowNanos);
      case StagedRecord staged ->
          peer.getIncoming().recordStagedBatch(staged.stagingId(), nowNanos);
      case ReservationConflict conflict ->
          parts.replicator.receiveConflict(peer, conflict.version());
      case ReservationRecord reservation ->
          parts.replicator.voterRules.receiveReservation(peer, reservation, nowNanos);
      case RenewalRecord renewal ->
          local.renewals.addRenewal(renewal.key(), renewal.version(), nowNanos);
      case ExpiryBoundRecord bound -> local.expiryBound.raiseBound(bound.boundClock());
      case DiscardRecord discard -> parts.replicator.voterRules.receiveDiscard(discard.version());
      case GrantRecord grant -> parts.sequencer.rounds.receiveGrant(peer, grant, nowNanos);
      case ReceiptRecord receipt -> parts.sequencer.receiveReceipt(peer, receipt, nowNanos);
      case AttemptRecord attempt -> parts.sequencer.receiveAttempt(peer, attempt, nowNanos);
      case ConfirmationRecord confirmation ->
          parts.sequencer.receiveConfirmation(peer, confirmation, nowNanos);
      case OutcomeRecord outcome -> parts.updates.receiveOutcome(peer, outcome, nowNanos);
      case HoldRecord hold -> peer.getIncoming().requestedHolds.applyRecord(hold);
    }
  }

  private static void receiveAck(Peer peer, StreamAck ack) {
    StreamSender sender = peer.getOutgoing();
    if (sender != null) {
      sender.receiveAck(ack);
    }
  }

  private static void receiveReset(Peer peer, int streamId) {
    StreamSender sender = peer.getOutgoing();
    if (sender != null && sender.getIdentity().streamId() == streamId) {
      peer.outgoing.closeStream();
    }
  }

  private void receiveWatermark(Peer peer, Watermark watermark) {
    local.expiryBound.raiseBound(watermark.expiry().boundClock());
    IncomingStream stream = peer.resolveIncoming(watermark.stream().streamId());
    if (stream != null) {
      stream.receiver.receiveWatermark(watermark);
    }
  }

  private static void receiveParity(Peer peer, PacketSection.Parity parity) {
    IncomingStream stream = peer.resolveIncoming(parity.streamId());
    if (stream != null) {
      stream.receiver.receiveParity(parity.window(), parity.data());
    }
  }

  private static void receiveSegment(Peer peer, PacketSection.Segment segment) {
    IncomingStream stream = peer.resolveIncoming(segment.streamId());
    if (stream != null) {
      stream.receiver.receiveSegment(segment);
    }
  }
}
