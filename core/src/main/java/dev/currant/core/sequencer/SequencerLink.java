package dev.currant.core.sequencer;

import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.peer.IncomingStream;
import dev.currant.core.peer.Peer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.time.Times;
import dev.currant.core.wire.ConfirmationRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The two streams to and from a live voter, and the attempts that depend on them. */
final class SequencerLink {
  /** Votes and watermarks wait behind the same bytes. */
  private static final long MAX_BACKLOG_NANOS = 10 * Times.MILLISECOND;

  final Peer peer;

  /** The attempts without an outcome, including those that have been repeated. */
  final Long2ObjectMap<UpdateRequest> requestsByAttemptId = new Long2ObjectLinkedOpenHashMap<>();

  /** Whether the voter is expected to answer every attempt in time. */
  boolean isLive = true;

  /** The attempts that the sequencer has been told to drop. */
  private final LongOpenHashSet withdrawnAttemptIds = new LongOpenHashSet();

  private final StreamSender outgoing;
  private final IncomingStream incoming;
  private long confirmedClock;

  SequencerLink(Peer peer) {
    this.peer = peer;
    this.outgoing = Objects.requireNonNull(peer.getOutgoing());
    this.incoming = peer.getIncoming();
    peer.appendRecord(
        new ConfirmationRecord(/* isFirst= */ true, 0, ConfirmationRecord.NO_ATTEMPT));
  }

  @Nullable UpdateRequest removeAttempt(long attemptId) {
    withdrawnAttemptIds.remove(attemptId);
    return requestsByAttemptId.remove(attemptId);
  }

  /** Withdraws the attempts that nobody awaits, and then confirms the others. */
  void confirmAttempts(long reservedClock, LongPredicate isAwaited) {
    if (reservedClock <= confirmedClock) {
      return;
    }
    requestsByAttemptId
        .keySet()
        .forEach(
            attemptId -> {
              if (!isAwaited.test(attemptId) && withdrawnAttemptIds.add(attemptId)) {
                peer.appendRecord(new ConfirmationRecord(/* isFirst= */ false, 0, attemptId));
              }
            });
    confirmedClock = reservedClock;
    peer.appendRecord(
        new ConfirmationRecord(/* isFirst= */ false, reservedClock, ConfirmationRecord.NO_ATTEMPT));
  }

  /** {@code currentPeer} is the voter's present state, which its restart replaces. */
  boolean hasSameStreams(Peer currentPeer) {
    return outgoing.equals(currentPeer.getOutgoing()) && incoming.equals(currentPeer.getIncoming());
  }

  /**
   * The results of all forwarding voters' attempts must fit into half of the sequencer's buffer.
   */
  boolean isFull(ReplicaConfig config) {
    return outgoing.getBufferedBytes()
            > config.streamBufferBytes() / 2 / (config.replicaCount() - 1)
        || outgoing.getUnsentBytes()
            > peer.pacer.getBytesPerSecond() * MAX_BACKLOG_NANOS / Times.SECOND;
  }
}
