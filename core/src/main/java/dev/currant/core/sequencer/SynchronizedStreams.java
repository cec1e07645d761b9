package dev.currant.core.sequencer;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.stream.StreamSender;
import dev.currant.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The voters' streams that were synchronized at one moment. While such a stream lasts, this replica
 * had each entry that its sender voted for, or a higher one, at that moment, or receives it later.
 */
final class SynchronizedStreams {
  private final PeerSet peers;
  private final @Nullable IncomingStream[] streams = new IncomingStream[Limits.MAX_REPLICA_COUNT];

  private final @Nullable StreamSender[] outgoingStreams =
      new StreamSender[Limits.MAX_REPLICA_COUNT];

  SynchronizedStreams(PeerSet peers) {
    this.peers = peers;
    for (Peer peer : peers) {
      streams[peer.index] = peer.getTrustedWatermark() == null ? null : peer.getIncoming();
      outgoingStreams[peer.index] = peer.getOutgoing();
    }
  }

  /** Returns whether {@code peer} gets every record that was appended for it since that moment. */
  boolean hasSameOutgoingStream(Peer peer) {
    StreamSender stream = peer.getOutgoing();
    return stream != null && stream.equals(outgoingStreams[peer.index]);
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
