package dev.currant.core.sequencer;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The voters' streams that were synchronized at one moment. While such a stream lasts, this replica
 * had each entry that its sender voted for, or a higher one, at that moment, or receives it later.
 */
final class SynchronizedStreams {
  private final PeerSet peers;
  private final @Nullable IncomingStream[] streams = new IncomingStream[Limits.MAX_REPLICA_COUNT];

  SynchronizedStreams(PeerSet peers) {
    this.peers = peers;
    for (Peer peer : peers) {
      streams[peer.index] = peer.getTrustedWatermark() == null ? null : peer.getIncoming();
    }
  }

  /** Returns {@code voterMask} without the peers whose stream was not synchronized or has ended. */
  int filterVoters(int voterMask) {
    int remainingMask = voterMask;
    for (Peer peer : peers) {
      if (!peer.getIncoming().equals(streams[peer.index]) || peer.getIncoming().isBroken()) {
        remainingMask &= ~(1 << peer.index);
      }
    }
    return remainingMask;
  }
}
