package dev.currant.core.replication;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the peers from which a recovering voter has caught up. Owned by the replica thread. */
final class RecoveryQuorum {
  private final LocalReplica local;
  private final PeerSet peers;
  private final DiskEvidence evidence;

  /** By replica index: the synchronized stream of a peer whose disk may be old or empty. */
  private final @Nullable IncomingStream[] unprovenStreams;

  private long lastUnprovenSyncNanos = Times.DISTANT_PAST;

  RecoveryQuorum(LocalReplica local, PeerSet peers, DiskEvidence evidence) {
    this.local = local;
    this.peers = peers;
    this.evidence = evidence;
    this.unprovenStreams = new IncomingStream[local.config.replicaCount()];
  }

  void recordUnprovenStreams(long nowNanos) {
    for (Peer peer : peers) {
      if (isSynchronized(peer)
          && !hasCompleteDisk(peer)
          && !peer.getIncoming().equals(unprovenStreams[peer.index])) {
        unprovenStreams[peer.index] = peer.getIncoming();
        lastUnprovenSyncNanos = nowNanos;
      }
    }
    if (!local.isDiskComplete()
        && peers.countPeers(peer -> isRecovering(peer, nowNanos) && !hasCompleteDisk(peer))
            >= local.config.getWriteQuorumPeerCount()) {
      evidence.observeOutage(peer -> isRecovering(peer, nowNanos));
    }
  }

  /** Returns whether the local disk, or one from which it has caught up, has the shard's data. */
  boolean includesShardData() {
    return local.hasShardData()
        || peers.countPeers(peer -> isCounted(peer) && hasShardData(peer)) > 0;
  }

  /**
   * A committed entry is missed only if each of its W voters either was not asked or lost its vote.
   * At most W-1 disks are old or empty at once, and only those that cannot show otherwise.
   */
  boolean holdsEveryCommittedEntry() {
    int writeQuorum = local.config.writeQuorum();
    int unaskedCount = local.config.replicaCount() - 1 - countAskedPeers();
    int unprovenCount =
        (local.isDiskComplete() ? 0 : 1)
            + peers.countPeers(peer -> isCounted(peer) && !hasCompleteDisk(peer))
            + countRestoredVoters();
    return unaskedCount + Math.min(unprovenCount, writeQuorum - 1) < writeQuorum;
  }

  /** Returns how many asked disks have a proof of completeness that may itself be old. */
  int countRestoredVoters() {
    return evidence.countRestoredVoters(
        local.isDiskComplete(), peer -> isCounted(peer) && hasCompleteDisk(peer));
  }

  /** Returns whether the voter that created the shard has yet to serve for the first time. */
  boolean isShardNew() {
    return (local.isDiskComplete() && local.isDiskEmpty())
        || peers.countPeers(peer -> hasCompleteDisk(peer) && hasEmptyDisk(peer)) > 0;
  }

  int countAskedPeers() {
    return peers.countPeers(this::isCounted);
  }

  /**
   * Returns whether this voter and W-1 asked peers are recovering on unproven disks, and a power
   * loss alone does not explain that.
   */
  boolean mayHaveLostWriteQuorum(long nowNanos) {
    Predicate<Peer> isRecovering =
        peer -> isCounted(peer) && !hasCompleteDisk(peer) && !peer.isReachableVoter(nowNanos);
    return !local.isDiskComplete()
        && 1 + peers.countPeers(isRecovering) >= local.config.writeQuorum()
        && evidence.showsLostDisk(isRecovering);
  }

  /**
   * The bound of W-1 lost disks holds at one moment, not over a whole recovery: a peer can regain
   * an entry after it was asked, and the last one lose it before. A peer ends its stream when it
   * has recovered, so an unproven one counts only if its stream outlived the catch-up from all of
   * them. At W = 2, no other disk can be lost while this one is.
   */
  private boolean isCounted(Peer peer) {
    Watermark watermark = peer.getIncoming().getWatermark();
    return watermark != null
        && isSynchronized(peer)
        && (local.config.writeQuorum() <= 2
            || hasCompleteDisk(peer)
            || watermark.echoNanos() > lastUnprovenSyncNanos);
  }

  private boolean isSynchronized(Peer peer) {
    return peer.getIncoming().isSynchronized(local.getVisibleThrough());
  }

  private static boolean isRecovering(Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    return peer.isReachable(nowNanos)
        && status != null
        && !status.voting()
        && peer.getIncoming().getIdentity() != null;
  }

  private static boolean hasCompleteDisk(Peer peer) {
    StreamIdentity identity = peer.getIncoming().getIdentity();
    return identity != null && identity.diskComplete();
  }

  private static boolean hasEmptyDisk(Peer peer) {
    StreamIdentity identity = peer.getIncoming().getIdentity();
    return identity != null && identity.diskEmpty();
  }

  private static boolean hasShardData(Peer peer) {
    StreamIdentity identity = peer.getIncoming().getIdentity();
    return identity != null && identity.hasShardData();
  }
}
