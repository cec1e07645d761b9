package dev.currant.core.replication;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.peer.CommitClocks;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;

/**
 * Lets a voter that restarts during a cut answer reads at confidence 0 without its peers. It marks
 * the disk once that holds exactly the rows that this voter can have returned, and {@link
 * CommitClocks} removes the mark before any change. Owned by the replica thread. See
 * journal/fallback-reads.md.
 */
final class IsolationMark {
  private final LocalReplica local;
  private final PeerSet peers;
  private final GroupCommit commit;
  private boolean awaitsFlush;

  IsolationMark(LocalReplica local, PeerSet peers, GroupCommit commit) {
    this.local = local;
    this.peers = peers;
    this.commit = commit;
  }

  /** The previous release would not remove the mark, so it needs the new feature level. */
  void markDiskIfIsolated(long nowNanos) {
    if (awaitsFlush
        || local.getState() != ReplicaState.SERVING
        || !peers.isIsolated(nowNanos)
        || local.config.isReadReplica()
        || !local.supportsUpdates()
        || local.commitClocks.isDiskMarked()
        || peers.countPeers(peer -> peer.isReachable(nowNanos)) > 0) {
      return;
    }
    long commitClock = local.commitClocks.findLatestCommitClock();
    long heardClock = local.getHighestHeardClock();
    if (commitClock != CommitClocks.CURRENT_CLOCK) {
      awaitsFlush = true;
      commit.awaitNextBatch(
          _ -> {
            awaitsFlush = false;
            if (local.getHighestHeardClock() == heardClock) {
              local.commitClocks.markDisk(commitClock);
            }
          });
    }
  }
}
