package dev.currant.core.replication;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.wire.Watermark;

/**
 * Finds the session clock up to which no pending entry can have been seen.
 *
 * <p>A token is above the W votes of every entry that its session has seen. A pending entry lacks
 * one of them, and that vote is above its voter's last watermark, however old the entry's stamp is.
 * Owned by the replica thread. See journal/node-outages.md.
 */
public final class SessionBound {
  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;

  /** By voter: the stream carries every vote for an entry that is stamped above this clock. */
  private final long[] streamStartClocks;

  /** By voter: every vote that is not applied yet is above this clock. */
  private final long[] watermarkClocks;

  private long coveredClock;

  public SessionBound(LocalReplica local, PeerSet peers, EntryTable table) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.streamStartClocks = new long[local.config.replicaCount()];
    this.watermarkClocks = new long[local.config.replicaCount()];
  }

  /**
   * Returns a hybrid clock by which every committed entry, or a higher version, is visible here.
   */
  public long getCoveredClock() {
    return Math.max(coveredClock, local.getVisibleThrough());
  }

  /** Every entry that was committed by {@code streamClock} must be visible or pending. */
  public void updateBound(long streamClock) {
    // At W = N, streamClock does not show that a wiped peer will vote above it.
    if (streamClock <= getCoveredClock() || local.config.getRequiredPeerCount() == 0) {
      return;
    }
    int countableMask = peers.getCountableVoterMask();
    for (Peer peer : peers) {
      Watermark watermark =
          (countableMask & (1 << peer.index)) == 0 ? null : peer.getTrustedWatermark();
      streamStartClocks[peer.index] = watermark == null ? 0 : watermark.stream().startClock();
      watermarkClocks[peer.index] = watermark == null ? 0 : watermark.clock();
    }
    coveredClock =
        Math.max(
            coveredClock, table.findLowestPendingClock(streamClock, this::findUncommittedClock));
  }

  /** Returns a clock by which {@code inFlight} was committed nowhere. */
  private long findUncommittedClock(InFlightEntry inFlight) {
    long stamp = inFlight.getStamp();
    // A peer can fetch a row from the log before this thread learns of the flush, and a quorum read
    // can save one row of a batch with votes of its own.
    if (inFlight.loggedAsCommitted
        || inFlight.payload instanceof EntryBatch
        || inFlight.lacksCastVotes
        || Integer.bitCount(inFlight.voterMask) >= local.config.writeQuorum()) {
      return stamp - 1;
    }
    // The packet with a later local vote may carry the current clock.
    long clock = local.clock.getLastClock() - 1;
    for (int index = 0; index < watermarkClocks.length; index++) {
      if (index != local.config.replicaIndex() && !inFlight.hasVoteOf(index)) {
        clock = Math.min(clock, stamp > streamStartClocks[index] ? watermarkClocks[index] : 0);
      }
    }
    return Math.max(stamp - 1, clock);
  }
}
