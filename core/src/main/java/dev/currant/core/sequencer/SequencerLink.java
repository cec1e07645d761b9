package dev.currant.core.sequencer;

import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.Peer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Objects;

/** The two streams to and from a live voter, and the attempts that depend on them. */
final class SequencerLink {
  /** Votes and watermarks wait behind the same bytes. */
  private static final long MAX_BACKLOG_NANOS = 10 * Times.MILLISECOND;

  final Peer peer;
  final LongLinkedOpenHashSet attemptIds = new LongLinkedOpenHashSet();

  private final StreamSender outgoing;
  private final IncomingStream incoming;

  SequencerLink(Peer peer) {
    this.peer = peer;
    this.outgoing = Objects.requireNonNull(peer.getOutgoing());
    this.incoming = peer.getIncoming();
  }

  /**
   * Returns whether the voter, which is now {@code currentPeer}, is expected to answer every
   * attempt.
   */
  boolean isIntact(Peer currentPeer, long nowNanos) {
    return outgoing.equals(currentPeer.getOutgoing())
        && incoming.equals(currentPeer.getIncoming())
        && SequencerSelector.isLive(currentPeer, nowNanos);
  }

  /** The results, replies and receipts of the attempts need the rest of the streams' buffers. */
  boolean isFull(int streamBufferBytes) {
    return outgoing.getBufferedBytes() > streamBufferBytes / 8
        || outgoing.getUnsentBytes()
            > peer.pacer.getBytesPerSecond() * MAX_BACKLOG_NANOS / Times.SECOND;
  }
}
