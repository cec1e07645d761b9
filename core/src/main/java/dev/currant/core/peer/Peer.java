package dev.currant.core.peer;

import static dev.currant.core.time.Times.DISTANT_PAST;
import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.spi.EntryBatch;
import dev.currant.core.stream.Pacer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.PeerClock;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.BatchReference;
import dev.currant.core.wire.DeadlineClockReport;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.ExpiryBoundRecord;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.HoldReport;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamRecord;
import dev.currant.core.wire.Watermark;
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

  /** The member id. */
  public final int index;

  /** The peer's incarnation if it is a read replica that was heard, else 0. */
  public final long readReplicaIncarnation;

  public final PeerClock clock;
  public final PeerPromises promises;
  public final PacketReceipts receipts;
  public final Pacer pacer;
  public final PacketWriter writer;
  public final OutgoingStream outgoing;

  private final LocalReplica local;

  /** The highest incarnation of each replica that this peer's packets have listed. */
  private final long[] listedIncarnations;

  private IncomingStream incoming = new IncomingStream(0);
  private @Nullable PeerStatus status;
  private @Nullable DeadlineClockReport deadlineClockReport;
  private long statusSendNanos = DISTANT_PAST;
  private long lastContactNanos = DISTANT_PAST;
  private boolean serving;
  private long promisedHoldNanos;
  private long excessMarginNanos;
  private boolean hasTokenlessReads;
  private long highestPacketClock;
  private long roundTripNanos = UNKNOWN_ROUND_TRIP_NANOS;

  Peer(int index, long readReplicaIncarnation, LocalReplica local) {
    this.index = index;
    this.readReplicaIncarnation = readReplicaIncarnation;
    this.local = local;
    this.clock = new PeerClock(local.config.clockErrorNanos(), local.config.heartbeatNanos());
    this.listedIncarnations = new long[local.config.replicaCount()];
    this.writer = new PacketFramer(local, clock, readReplicaIncarnation).createWriter(index);
    this.promises = new PeerPromises(local, clock, this::getTrustedWatermark);
    this.receipts = new PacketReceipts(local, clock, promises, isReadReplica());
    this.pacer = new Pacer(local.environment.featureLevel());
    this.outgoing = new OutgoingStream(local, pacer);
  }

  public boolean isReadReplica() {
    return index >= local.config.replicaCount();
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
    highestPacketClock = Math.max(highestPacketClock, header.clock);
    if (receipts.recordPacket(header, nowNanos)) {
      serving = header.serving;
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
    clock.recordExchange(newStatus.echoNanos(), newStatus.echoSample(), header.sendNanos, nowNanos);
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
    if (newStatus.echoSample() != WindowedMaximum.EMPTY) {
      long transitNanos = nowNanos - header.sendNanos - newStatus.echoSample();
      pacer.recordTransit(Math.clamp(transitNanos, 0, MAX_ROUND_TRIP_NANOS), nowNanos);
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

  /**
   * A packet gives the peer's time less the link's delay, and a measurement adds that delay. Beyond
   * the wall clocks, no estimate builds on another, or their errors would push the clocks ahead
   * without end.
   */
  private void followShardTime(PeerStatus newStatus, long sample, long nowNanos) {
    local.clock.raiseShardOffset(newStatus.causalOffsetNanos() + sample);
    local.clock.raiseEstimatedOffset(newStatus.shardOffsetNanos() + sample);
    if (clock.hasOffset(nowNanos)) {
      long lowestOffset = clock.getLowestOffsetAtSample(sample, nowNanos);
      local.clock.raiseShardOffsetUpToTarget(newStatus.shardOffsetNanos() + lowestOffset);
      if (local.clock.isAheadOfWallClocks()) {
        local.clock.raiseEstimatedOffset(newStatus.causalOffsetNanos() + lowestOffset);
      }
    }
  }

  public @Nullable PeerStatus getStatus() {
    return status;
  }

  public void recordDeadlineClockReport(DeadlineClockReport report) {
    deadlineClockReport = report;
  }

  @Nullable DeadlineClockReport getDeadlineClockReport() {
    return deadlineClockReport;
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
    return receipts.getNewestSendNanos();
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

  public void recordHoldReport(PacketHeader header, HoldReport report, long nowNanos) {
    hasTokenlessReads = report.hasTokenlessReads();
    excessMarginNanos = Math.clamp(report.excessMarginNanos(), 0, Times.SECOND);
    promisedHoldNanos = Math.clamp(report.promisedHoldNanos(), 0, local.config.maxHoldNanos());
    long sentNanos =
        clock.hasOffset(nowNanos)
            ? header.sendNanos - clock.getHighestOffset(nowNanos)
            : getEchoNanos();
    local.recentInstalls.receiveReport(report, sentNanos, nowNanos);
  }

  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  public boolean isReachable(long nowNanos) {
    return nowNanos - lastContactNanos < SILENCE_TIMEOUT_NANOS + 2 * local.config.heartbeatNanos();
  }

  /** Returns whether the peer is reachable, and has recently received a local packet. */
  public boolean isReceiving(long nowNanos) {
    return isReachable(nowNanos)
        && nowNanos - pacer.getEchoNanos() < roundTripNanos + 2 * SILENCE_TIMEOUT_NANOS;
  }

  /** Returns whether the peer's log, compaction or catch-up needs a lower rate of bulk writes. */
  public boolean requestsBulkPause() {
    return status != null && status.pausesBulk();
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
    return !isSuspectedVoter(nowNanos) && isEchoingVoter(nowNanos);
  }

  /** As {@link #hasRecentEcho}, but stays true during a short stall of the peer. */
  public boolean isEchoingVoter(long nowNanos) {
    return isReachableVoter(nowNanos)
        && nowNanos - getEchoNanos() < roundTripNanos + SILENCE_TIMEOUT_NANOS;
  }

  /** Returns the latest local time that {@code peerNanos} can be. */
  public long convertToLatest(long peerNanos, long nowNanos) {
    return receipts.convertToLatest(peerNanos, nowNanos);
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
    promises.recordReplacement(incoming.getWatermark(), reached, nowNanos);
    incoming.setWatermark(reached, nowNanos);
    clock.resumeOffsetIfConfirmed(reached.sendNanos());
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

  /** Returns null while no stream is open. */
  public @Nullable StreamSender getOutgoing() {
    return outgoing.getSender();
  }

  /** Returns how long the stream needs to send its backlog. */
  public long getUnsentNanos() {
    StreamSender sender = getOutgoing();
    return sender == null
        ? 0
        : (long) (sender.getUnsentBytes() / pacer.getBytesPerSecond() * Times.SECOND);
  }

  /** Makes the peer know the local expiry bound before it applies the next record. */
  public void appendExpiryBound() {
    long boundClock = local.expiryBound.getClock();
    if (boundClock != 0) {
      appendRecord(new ExpiryBoundRecord(boundClock));
    }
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
