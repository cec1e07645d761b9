package dev.currant.core.peer;

import static dev.currant.core.time.Times.DISTANT_PAST;
import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.stream.Pacer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.PeerClock;
import dev.currant.core.time.RecentQuantile;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.BatchReference;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.HoldReport;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamRecord;
import dev.currant.core.wire.Watermark;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The link to one incarnation of one peer; a new incarnation gets a new instance. Owned by the
 * replica thread.
 */
public final class Peer {
  private static final long SILENCE_TIMEOUT_NANOS = 500 * MILLISECOND;
  private static final long SUSPICION_TIMEOUT_NANOS = 50 * MILLISECOND;
  private static final long UNKNOWN_ROUND_TRIP_NANOS = 250 * MILLISECOND;

  /** A corrupt time field must not make the delay of a retry negative or overflow. */
  private static final long MAX_ROUND_TRIP_NANOS = 60_000 * MILLISECOND;

  private static final int AGE_WINDOW_SIZE = 256;
  private static final double AGE_FRACTION = 0.9;

  /** A longer delay is a backlog, as after a freeze, which no hold should make writers wait for. */
  private static final long MAX_QUEUEING_NANOS = 20 * MILLISECOND;

  /** The votes of all N end a longer hold for a voter, but not for a read replica. */
  private static final long MAX_READ_REPLICA_MARGIN_NANOS = 20 * MILLISECOND;

  /** Room for 2,048 stamps per status. Further rows wait for the next status. */
  private static final long RESERVED_RANGE_NANOS = 16_384;

  /** The member id. */
  public final int index;

  /** The peer's incarnation if it is a read replica that was heard, else 0. */
  public final long readReplicaIncarnation;

  public final PeerClock clock;
  public final Pacer pacer = new Pacer();
  public final PacketWriter writer;
  public final OutgoingStream outgoing;

  private final LocalReplica local;
  private final PacketHeader outgoingHeader;

  /** How old a watermark is when the next one replaces it: the propagation history. */
  private final RecentQuantile watermarkAge = new RecentQuantile(AGE_WINDOW_SIZE, AGE_FRACTION);

  /** The highest incarnation of each replica that this peer's packets have listed. */
  private final long[] listedIncarnations;

  private IncomingStream incoming = new IncomingStream(0);
  private @Nullable PeerStatus status;
  private long statusSendNanos = DISTANT_PAST;
  private long newestSendNanos = DISTANT_PAST;
  private long newestSample = WindowedMaximum.EMPTY;
  private long lastContactNanos = DISTANT_PAST;
  private long requiredEchoNanos = DISTANT_PAST;
  private long newestReport = WindowedMaximum.EMPTY;
  private long clockAtEcho = PeerStatus.NO_CLOCK;
  private boolean serving;
  private long promisedHoldNanos;
  private long excessMarginNanos;
  private boolean hasTokenlessReads;
  private long highestPacketNumber;
  private long highestPacketClock;
  private long receivedPacketCount;
  private long roundTripNanos = UNKNOWN_ROUND_TRIP_NANOS;

  Peer(int index, long readReplicaIncarnation, LocalReplica local) {
    this.index = index;
    this.readReplicaIncarnation = readReplicaIncarnation;
    this.local = local;
    this.clock = new PeerClock(local.config.clockErrorNanos(), local.config.heartbeatNanos());
    this.listedIncarnations = new long[local.config.replicaCount()];
    this.outgoingHeader = new PacketHeader(local.config.replicaCount());
    this.writer = new PacketWriter(this::sendPacket, index, this::writeHeader);
    this.outgoing = new OutgoingStream(local, pacer);
  }

  public boolean isReadReplica() {
    return index >= local.config.replicaCount();
  }

  /** The feature level can rise between a packet's header and its last section. */
  private void sendPacket(int peerIndex, byte[] packet, int length) {
    PacketHeader.writeFeatureLevel(packet, local.environment.featureLevel().getLevel());
    local.environment.transport().sendPacket(peerIndex, packet, length);
  }

  private void writeHeader(ByteBuffer buffer) {
    PacketHeader header = outgoingHeader;
    header.shardFingerprint = local.config.shardFingerprint();
    header.senderIndex = local.config.replicaIndex();
    System.arraycopy(local.incarnations, 0, header.incarnations, 0, local.incarnations.length);
    header.readReplicaIncarnation =
        isReadReplica() ? readReplicaIncarnation : local.readReplicaIncarnation;
    header.packetNumber++;
    header.sendNanos = local.getNowNanos();
    header.clock = local.clock.getLastClock();
    header.clockReport = clock.getReport(header.sendNanos);
    header.serving = local.getState() == ReplicaState.SERVING;
    header.purgeState = local.purgeBound.getState();
    header.votesForPurgeBound = local.votesForPurgeBound();
    header.lacksKeptEntries = local.getVisibleThrough() < header.purgeState.loss().keptClock();
    header.hasShardData = local.hasShardData();
    header.encodeTo(buffer);
  }

  /** Returns whether {@code incarnations} has one that this peer had not listed before. */
  boolean recordIncarnations(long[] incarnations) {
    boolean raised = false;
    for (int replicaIndex = 0; replicaIndex < incarnations.length; replicaIndex++) {
      if (incarnations[replicaIndex] > listedIncarnations[replicaIndex]) {
        listedIncarnations[replicaIndex] = incarnations[replicaIndex];
        raised = true;
      }
    }
    return raised;
  }

  /**
   * Records a packet whose clock has been merged, and returns how much time the local clock may
   * have lost, or 0.
   */
  public long recordPacket(PacketHeader header, long nowNanos) {
    lastContactNanos = nowNanos;
    receivedPacketCount++;
    highestPacketClock = Math.max(highestPacketClock, header.clock);
    highestPacketNumber = Math.max(highestPacketNumber, header.packetNumber);
    if (header.sendNanos >= newestSendNanos) {
      newestSendNanos = header.sendNanos;
      // A recovering voter may not have its earlier clock back yet.
      clockAtEcho =
          local.isVoting() && !isReadReplica() ? local.clock.readClock() : PeerStatus.NO_CLOCK;
      serving = header.serving;
      newestSample = header.sendNanos - nowNanos;
      newestReport = header.clockReport;
    }
    return clock.recordPacket(header.sendNanos, header.clockReport, nowNanos);
  }

  public void recordStatus(PacketHeader header, PeerStatus newStatus, long nowNanos) {
    if (header.sendNanos <= statusSendNanos) {
      return;
    }
    status = newStatus;
    statusSendNanos = header.sendNanos;
    clock.recordStatus(
        header.clockReport,
        local.clock.getWallOffsetNanos(),
        newStatus.wallOffsetNanos(),
        nowNanos);
    clock.recordEcho(newStatus.echoNanos(), newStatus.echoSample(), header.clockReport, nowNanos);
    boolean hasOffset = clock.hasOffset(nowNanos);
    roundTripNanos =
        Math.clamp(
            hasOffset
                ? clock.getRoundTripNanos()
                : Math.min(roundTripNanos, nowNanos - newStatus.echoNanos()),
            0,
            MAX_ROUND_TRIP_NANOS);

    if (!isReadReplica()) {
      followShardTime(newStatus, header.sendNanos - nowNanos, nowNanos);
      recordWallClock(newStatus, nowNanos);
    }
    pacer.recordDelivery(newStatus, roundTripNanos, nowNanos);
  }

  private void recordWallClock(PeerStatus newStatus, long nowNanos) {
    long lowestOffset = clock.raiseToLowestOffset(clock.getReport(nowNanos), nowNanos);
    local.wallClocks.recordReading(
        index,
        newStatus.wallOffsetNanos() + lowestOffset,
        newStatus.wallOffsetNanos() - newStatus.echoSample(),
        newStatus.echoNanos(),
        local.clock.getWallOffsetNanos(),
        nowNanos);
  }

  /** No estimate builds on another, or their errors would push the clocks ahead without end. */
  private void followShardTime(PeerStatus newStatus, long sample, long nowNanos) {
    local.clock.raiseShardOffset(newStatus.causalOffsetNanos() + sample);
    local.clock.raiseEstimatedOffset(newStatus.shardOffsetNanos() + sample);
    if (local.clock.isAheadOfWallClocks() && clock.hasOffset(nowNanos)) {
      local.clock.raiseEstimatedOffset(
          newStatus.causalOffsetNanos() + clock.getLowestOffsetAtSample(sample, nowNanos));
    }
  }

  public PeerStatus createStatus(
      HeartbeatMode heartbeatMode,
      boolean hasReads,
      boolean pausesBulk,
      long restartClock,
      long holdMarginNanos,
      long ackDelayNanos,
      long readReplicaDelayNanos) {
    return new PeerStatus(
        local.isVoting(),
        heartbeatMode,
        hasReads,
        pausesBulk,
        local.clock.getShardOffsetNanos(),
        local.clock.getCausalOffsetNanos(),
        local.clock.getWallOffsetNanos(),
        newestSendNanos,
        newestSample,
        clockAtEcho,
        reserveStamps(restartClock),
        highestPacketNumber,
        receivedPacketCount,
        watermarkAge.getQuantile() + holdMarginNanos,
        ackDelayNanos,
        local.config.isReadReplica()
            ? watermarkAge.getQuantile()
                + Math.min(local.config.holdMarginNanos(), MAX_READ_REPLICA_MARGIN_NANOS)
            : readReplicaDelayNanos);
  }

  /** Returns {@link PeerStatus#reservedClock}, after advancing the local clock to it. */
  private long reserveStamps(long restartClock) {
    if (clockAtEcho == PeerStatus.NO_CLOCK) {
      return 0;
    }
    long clock = local.clock.advanceClock(local.getNowNanos(), clockAtEcho + RESERVED_RANGE_NANOS);
    return Math.min(clock, restartClock);
  }

  public @Nullable PeerStatus getStatus() {
    return status;
  }

  public boolean isServing() {
    return serving;
  }

  public boolean isIdle() {
    return getHeartbeatMode() == HeartbeatMode.IDLE;
  }

  public HeartbeatMode getHeartbeatMode() {
    return status == null ? HeartbeatMode.URGENT : status.heartbeatMode();
  }

  public long getHighestPacketClock() {
    return highestPacketClock;
  }

  public long getNewestSendNanos() {
    return newestSendNanos;
  }

  public long getStatusSendNanos() {
    return statusSendNanos;
  }

  /** Returns the longest hold that the peer promises to any member. */
  public long getPromisedHoldNanos() {
    return promisedHoldNanos;
  }

  /** See {@link HoldReport#excessMarginNanos}. */
  public long getExcessMarginNanos() {
    return excessMarginNanos;
  }

  public boolean hasTokenlessReads() {
    return hasTokenlessReads;
  }

  public void recordHoldReport(HoldReport report, long nowNanos) {
    hasTokenlessReads = report.hasTokenlessReads();
    excessMarginNanos = Math.clamp(report.excessMarginNanos(), 0, Times.SECOND);
    promisedHoldNanos = Math.clamp(report.promisedHoldNanos(), 0, local.config.maxHoldNanos());
    local.recentInstalls.receiveReport(report, nowNanos);
  }

  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the time since the last packet arrived. */
  public long getSilenceNanos(long nowNanos) {
    return nowNanos - lastContactNanos;
  }

  public boolean isReachable(long nowNanos) {
    return nowNanos - lastContactNanos < SILENCE_TIMEOUT_NANOS + 2 * local.config.heartbeatNanos();
  }

  public boolean isReachableVoter(long nowNanos) {
    return status != null && status.voting() && isReachable(nowNanos);
  }

  /** Is true much sooner than {@link #isReachableVoter} is false, and more often by mistake. */
  public boolean isSuspectedVoter(long nowNanos) {
    return !isReachableVoter(nowNanos)
        || nowNanos - lastContactNanos
            > SUSPICION_TIMEOUT_NANOS
                + local.config.getIdleExtensionNanos()
                + local.config.heartbeatNanos();
  }

  /** Returns the latest local send time that the peer had received at its newest promise. */
  private long getEchoNanos() {
    Watermark watermark = getTrustedWatermark();
    if (watermark != null) {
      return watermark.echoNanos();
    }
    return status == null ? DISTANT_PAST : status.echoNanos();
  }

  /** Returns a local time before which no stop of the local clock affects the newest promise. */
  public long getCoveredNanos() {
    return Math.min(getEchoNanos(), clock.getCoveredNanos());
  }

  /** Returns whether packets flow in both directions, so that the peer's promises can be useful. */
  public boolean hasRecentEcho(long nowNanos) {
    return !isSuspectedVoter(nowNanos)
        && nowNanos - getEchoNanos() < roundTripNanos + SILENCE_TIMEOUT_NANOS;
  }

  /** Stops converting the promises that can hide a stop of the local clock before the time. */
  public void setRequiredEchoNanos(long requiredEchoNanos) {
    this.requiredEchoNanos = requiredEchoNanos;
  }

  /**
   * Returns whether a watermark is in use, and its offset was the same before and after the
   * required echo.
   */
  public boolean hasConfirmedWatermark() {
    return getConvertibleWatermark() != null && clock.getConfirmedNanos() >= requiredEchoNanos;
  }

  private boolean canConvertPromises(long nowNanos) {
    return clock.hasOffset(nowNanos) && clock.getCoveredNanos() >= requiredEchoNanos;
  }

  /** Returns the earliest local time that {@code peerNanos} can be, or the distant past. */
  public long convertToEarliest(long peerNanos, long nowNanos) {
    return canConvertPromises(nowNanos)
        ? peerNanos - clock.getHighestPromiseOffset(nowNanos)
        : DISTANT_PAST;
  }

  /** As {@link #convertToEarliest}, less what the clocks can drift apart until that time. */
  public long convertPromiseEnd(long peerNanos, long nowNanos) {
    long endNanos = convertToEarliest(peerNanos, nowNanos);
    return endNanos - Times.computeMaxDrift(Math.max(0, endNanos - nowNanos));
  }

  /** Returns the latest local time that {@code peerNanos} can be. */
  public long convertToLatest(long peerNanos, long nowNanos) {
    long remainingNanos = Math.max(0, peerNanos - newestSendNanos);
    long causalNanos = nowNanos + remainingNanos + Times.computeMaxDrift(remainingNanos);
    // A peer that does not hear this replica cannot report that its own clock stopped.
    return clock.hasOffset(nowNanos) && newestReport != WindowedMaximum.EMPTY
        ? Math.min(causalNanos, peerNanos - clock.getLowestOffsetAtSample(newestSample, nowNanos))
        : causalNanos;
  }

  public IncomingStream getIncoming() {
    return incoming;
  }

  /** Returns the stream with {@code streamId}, which replaces an older one, or null if stale. */
  public @Nullable IncomingStream resolveIncoming(int streamId) {
    if (streamId > incoming.receiver.getStreamId()) {
      incoming = new IncomingStream(streamId);
    }
    return streamId == incoming.receiver.getStreamId() ? incoming : null;
  }

  /** Adopts the newest watermark whose records are all applied. */
  public void adoptReachedWatermark(long nowNanos) {
    Watermark reached = incoming.receiver.takeReachedWatermark();
    if (reached == null || incoming.isBroken()) {
      return;
    }
    Watermark previous = incoming.getWatermark();
    if (previous != null && canConvertPromises(nowNanos)) {
      long ageNanos = nowNanos - convertToEarliest(previous.sendNanos(), nowNanos);
      // The peer has extended its hold by the extra interval already.
      long lateNanos = reached.sendNanos() - previous.sendNanos() - local.config.heartbeatNanos();
      ageNanos -= Math.max(0, Math.min(lateNanos, previous.extensionNanos()));
      long maxAgeNanos =
          clock.getShortestPacketAge(nowNanos) + local.config.heartbeatNanos() + MAX_QUEUEING_NANOS;
      watermarkAge.addSample(Math.min(ageNanos, maxAgeNanos));
    }
    incoming.setWatermark(reached, nowNanos);
  }

  /** Returns the newest watermark if the gate may rely on it, else null. */
  public @Nullable Watermark getTrustedWatermark() {
    Watermark watermark = incoming.getWatermark();
    boolean trusted =
        watermark != null
            && watermark.stream().voting()
            && incoming.isSynchronized(local.getVisibleThrough());
    return trusted ? watermark : null;
  }

  /** A stalled stream's watermark may be from before a stop of either clock. */
  private @Nullable Watermark getConvertibleWatermark() {
    Watermark watermark = getTrustedWatermark();
    return watermark != null
            && watermark.sendNanos() >= clock.getValidSincePeerNanos()
            && watermark.echoNanos() >= requiredEchoNanos
        ? watermark
        : null;
  }

  /** Returns the local time until which this peer's stream is complete, or the distant past. */
  public long getSafeUntilNanos(long nowNanos) {
    Watermark watermark = getConvertibleWatermark();
    return watermark == null
        ? DISTANT_PAST
        : convertPromiseEnd(watermark.promise().safeUntilNanos(), nowNanos);
  }

  /** As {@link #getSafeUntilNanos}, for the writes that take effect by their due times. */
  public long getBaseSafeUntilNanos(long nowNanos) {
    Watermark watermark = getConvertibleWatermark();
    return watermark == null
        ? DISTANT_PAST
        : convertPromiseEnd(watermark.promise().baseSafeUntilNanos(), nowNanos);
  }

  /** As {@link #getSafeUntilNanos}, for the keys whose hold was requested by {@code sequence}. */
  public long getHeldSafeUntilNanos(long sequence, long nowNanos) {
    Watermark watermark = getConvertibleWatermark();
    return watermark == null || watermark.promise().holdSequence() < sequence
        ? getSafeUntilNanos(nowNanos)
        : convertPromiseEnd(watermark.promise().heldSafeUntilNanos(), nowNanos);
  }

  /** Returns null while no stream is open. */
  public @Nullable StreamSender getOutgoing() {
    return outgoing.getSender();
  }

  /** Appends to the open stream. A batch whose rows the peer holds is only named. */
  public void appendRecord(StreamRecord record) {
    outgoing.appendRecord(
        record instanceof EntryRecord vote
                && vote.payload() instanceof EntryBatch batch
                && incoming.getStagedNanos(batch.getStagingId()) != Times.DISTANT_FUTURE
            ? new BatchReference(batch.getStagingId(), vote.dropPayload())
            : record);
  }
}
