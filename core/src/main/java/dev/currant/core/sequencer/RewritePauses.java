package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.update.Update;
import dev.currant.core.wire.OutcomeRecord;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * While a voter is silent, each update that changes nothing rewrites its key, and so fails the next
 * {@code IFVERSION}. After such a condition, those updates are deferred until its client can have
 * read the key and tried again. Owned by the replica thread. See
 * journal/bug-1661-rewrites-starve-compare-and-set.md.
 */
final class RewritePauses {
  /** With four round trips, covers the failing update, its reply, a read and the next request. */
  private static final long PAUSE_MARGIN_NANOS = 150 * MILLISECOND;

  /** No further pause of the key begins before {@code expiryNanos}, so deferred updates proceed. */
  private record Pause(long endNanos, long expiryNanos) {}

  private final LocalReplica local;
  private final PeerSet peers;

  /** In order of their starts. */
  private final SequencedMap<ByteBuffer, Pause> pausesByKey = new LinkedHashMap<>();

  RewritePauses(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  /** Begins a pause if only recent rewrites can fail an {@code IFVERSION} of {@code attempt}. */
  void observeAttempt(Attempt attempt, Entry base, long nowNanos) {
    while (!pausesByKey.isEmpty() && pausesByKey.firstEntry().getValue().expiryNanos <= nowNanos) {
      pausesByKey.pollFirstEntry();
    }
    if (base.getAttributes().isRewrite() && expectsCurrentValue(attempt, base)) {
      long pauseNanos = PAUSE_MARGIN_NANOS + 4 * peers.getLongestRoundTripNanos(nowNanos);
      if (base.getVersion() > local.clock.getClockAt(nowNanos) - pauseNanos) {
        pausesByKey.putIfAbsent(
            ByteBuffer.wrap(base.getKey()),
            new Pause(nowNanos + pauseNanos, nowNanos + 2 * pauseNanos));
      }
    }
  }

  /**
   * Defers {@code attempt}, which changes nothing, to the end of its key's pause, and returns
   * whether it did. It keeps half of its time. Near the key's deadline, a renewal on the same
   * connection must not wait behind it.
   */
  boolean tryDeferAttempt(Attempt attempt, Entry base, long nowNanos) {
    RowAttributes attributes = base.getAttributes();
    Pause pause = attributes.isRewrite() ? pausesByKey.get(ByteBuffer.wrap(base.getKey())) : null;
    if (pause == null
        || pause.endNanos <= nowNanos
        || pause.endNanos - nowNanos > (attempt.deadlineNanos - nowNanos) / 2
        || (attributes.hasDeadline()
            && attributes.deadlineMillis()
                <= local.deadlineClock.getUnixMillis(pause.expiryNanos))) {
      return false;
    }
    attempt.sendFailure(
        OutcomeRecord.Kind.DEFERRED,
        local.clock.getClockAt(pause.endNanos),
        "the update waits for another client's IFVERSION of the key");
    return true;
  }

  private static boolean expectsCurrentValue(Attempt attempt, Entry rewrite) {
    for (Update update : attempt.updates) {
      if (update instanceof Update.Replace replace
          && replace.expectedVersion() != Update.Replace.ANY_VERSION
          && replace.expectedVersion() >= rewrite.getAttributes().originalVersion()) {
        return true;
      }
    }
    return false;
  }
}
