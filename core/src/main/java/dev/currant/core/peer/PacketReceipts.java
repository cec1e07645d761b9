package dev.currant.core.peer;

import static dev.currant.core.time.Times.DISTANT_PAST;
import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.time.PeerClock;
import dev.currant.core.time.Times;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.HeartbeatMode;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.ReplayWindow;

/**
 * What this replica has received from one peer, and the status that echoes it. Owned by the replica
 * thread.
 */
public final class PacketReceipts {
  /** The votes of all N end a longer hold for a voter, but not for a read replica. */
  private static final long MAX_READ_REPLICA_MARGIN_NANOS = 20 * MILLISECOND;

  /** Room for 2,048 stamps per status. Further rows wait for the next status. */
  private static final long RESERVED_RANGE_NANOS = 16_384;

  private final LocalReplica local;
  private final PeerClock clock;
  private final PeerPromises promises;
  private final boolean isReadReplica;
  private long newestSendNanos = DISTANT_PAST;
  private long newestSample = WindowedMaximum.EMPTY;
  private long newestReport = WindowedMaximum.EMPTY;
  private long clockAtEcho = PeerStatus.NO_CLOCK;
  private final ReplayWindow receivedNumbers = new ReplayWindow();
  private long highestPacketNumber;
  private long receivedPacketCount;

  PacketReceipts(
      LocalReplica local, PeerClock clock, PeerPromises promises, boolean isReadReplica) {
    this.local = local;
    this.clock = clock;
    this.promises = promises;
    this.isReadReplica = isReadReplica;
  }

  /** Returns false if a packet that was sent later has already arrived. */
  boolean recordPacket(PacketHeader header, long nowNanos) {
    // A duplicate would hide a loss, and so leave the stream without redundancy.
    if (receivedNumbers.isUnseen(header.packetNumber)) {
      receivedNumbers.recordCounter(header.packetNumber);
      receivedPacketCount++;
    }
    highestPacketNumber = Math.max(highestPacketNumber, header.packetNumber);
    if (header.sendNanos < newestSendNanos) {
      return false;
    }
    newestSendNanos = header.sendNanos;
    // A recovering voter may not have its earlier clock back yet.
    clockAtEcho =
        local.isVoting() && !isReadReplica ? local.clock.readClock() : PeerStatus.NO_CLOCK;
    newestSample = header.sendNanos - nowNanos;
    newestReport = header.clockReport;
    return true;
  }

  long getNewestSendNanos() {
    return newestSendNanos;
  }

  /** The newest packet was sent before now, whatever the offset of the clocks. */
  long convertToLatest(long peerNanos, long nowNanos) {
    long remainingNanos = Math.max(0, peerNanos - newestSendNanos);
    long causalNanos = nowNanos + remainingNanos + Times.computeMaxDrift(remainingNanos);
    // A peer that does not hear this replica cannot report that its own clock stopped.
    return clock.hasOffset(nowNanos) && newestReport != WindowedMaximum.EMPTY
        ? Math.min(causalNanos, peerNanos - clock.getLowestOffsetAtSample(newestSample, nowNanos))
        : causalNanos;
  }

  /** Returns whether a later packet may lower the results of {@link #convertToLatest}. */
  public boolean isNewestPacketLate(long nowNanos) {
    return !clock.hasOffset(nowNanos)
        || newestReport == WindowedMaximum.EMPTY
        || !clock.isTimely(newestSample, nowNanos);
  }

  public PeerStatus createStatus(
      HeartbeatMode heartbeatMode,
      boolean hasReads,
      boolean pausesBulk,
      long restartClock,
      long holdMarginNanos,
      long stallMarginNanos,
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
        promises.getWatermarkAgeNanos() + holdMarginNanos + stallMarginNanos,
        ackDelayNanos,
        local.config.isReadReplica()
            ? promises.getWatermarkAgeNanos()
                + Math.min(local.config.holdMarginNanos(), MAX_READ_REPLICA_MARGIN_NANOS)
                + stallMarginNanos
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
}
