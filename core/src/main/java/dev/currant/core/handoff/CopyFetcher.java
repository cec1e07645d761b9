package dev.currant.core.handoff;

import dev.currant.core.move.MovePhase;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotView;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowStore;
import dev.currant.core.time.Times;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Fetches the rows that moves bring to this member, from one donor at a time: from the source while
 * that has them, and otherwise from a voter of this shard. These rows bypass the log and the entry
 * table, since their versions are unique only within the source. Owned by the replica thread.
 */
final class CopyFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyFetcher.class);
  private static final long RETRY_DELAY_NANOS = 50 * Times.MILLISECOND;

  /**
   * Until the source has committed its first state, every donor refuses, so the nearest is kept.
   */
  private static final long SOURCE_START_NANOS = 2 * Times.SECOND;

  /** A source voter whose log does not advance for this long may never have the final rows. */
  private static final long STALLED_DONOR_NANOS = Times.SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final RowStore.HistoryUpdater historyUpdater;
  private final LostCopies lostCopies;
  private final ArrayDeque<Runnable> capacityWaiters = new ArrayDeque<>();
  private @Nullable SourceCopy sourceCopy;
  private @Nullable ActiveFetch activeFetch;

  private long keepDonorUntilNanos;
  private long retryNanos = Times.DISTANT_PAST;
  private int failureCount;
  private long donorVisibleThrough;
  private long donorProgressNanos = Times.DISTANT_FUTURE;

  CopyFetcher(
      LocalReplica local,
      PeerSet peers,
      RowStore.HistoryUpdater historyUpdater,
      LostCopies lostCopies) {
    this.local = local;
    this.peers = peers;
    this.lostCopies = lostCopies;
    this.historyUpdater = historyUpdater;
  }

  /** {@code neededCopy} is null unless rows are needed from a source. */
  void startFetchIfNeeded(@Nullable SourceCopy neededCopy, boolean mayAskPeers, long nowNanos) {
    while (!capacityWaiters.isEmpty() && !local.environment.rowStore().isBacklogged()) {
      capacityWaiters.remove().run();
    }
    if (!Objects.equals(neededCopy, sourceCopy)) {
      cancelFetch();
      sourceCopy = neededCopy;
      failureCount = 0;
      keepDonorUntilNanos = nowNanos + SOURCE_START_NANOS;
    }
    BitSet incompleteSlots = local.slots.getView().incompleteSlots;
    if (activeFetch != null
        || nowNanos < retryNanos
        || (neededCopy == null
            ? incompleteSlots.isEmpty()
            : nowNanos < neededCopy.getNextFetchNanos())) {
      return;
    }
    if (neededCopy != null) {
      neededCopy.prepareFetch();
    } else {
      preparePeerCopy();
    }
    List<ActiveFetch> candidates =
        listCandidates(mayAskPeers && !incompleteSlots.isEmpty(), nowNanos);
    if (!candidates.isEmpty()) {
      startFetch(candidates.get(failureCount % candidates.size()), nowNanos);
    }
  }

  private void startFetch(ActiveFetch fetch, long nowNanos) {
    activeFetch = fetch;
    fetch.handle =
        fetch.copy != null
            ? fetch.copy.startFetch(fetch.donorIndex, fetch, nowNanos)
            : local.slots.transport.fetchPeerCopy(
                (BitSet) local.slots.getView().incompleteSlots.clone(), fetch.donorIndex, fetch);
  }

  /**
   * Until the opening is committed, a disk accepts a peer's rows only once it has begun the copy.
   */
  private void preparePeerCopy() {
    SlotView view = local.slots.getView();
    if (view.known.phase() == MovePhase.OPEN
        && view.known.isAfter(view.committed)
        && view.incompleteSlots.intersects(view.known.move().slots())) {
      local.slots.copies.beginCopy(
          view.known.move().selectSlots(view.incompleteSlots), view.known.lossSequence());
    }
  }

  void cancelFetch() {
    if (activeFetch != null && activeFetch.handle != null) {
      activeFetch.handle.cancelFetch();
    }
    activeFetch = null;
  }

  /** Voters with one index share a region, so this shard's round trips order the source's too. */
  private List<ActiveFetch> listCandidates(boolean includesPeers, long nowNanos) {
    List<Integer> voterIndexes =
        IntStream.range(0, local.config.replicaCount())
            .boxed()
            .sorted(Comparator.comparingLong(index -> getDistanceNanos(index, nowNanos)))
            .toList();
    List<ActiveFetch> candidates = new ArrayList<>();
    for (int index : voterIndexes) {
      if (sourceCopy != null) {
        candidates.add(new ActiveFetch(sourceCopy, index));
      }
      if (includesPeers
          && peers.containsPeer(index)
          && peers.getPeer(index).isReachable(nowNanos)) {
        candidates.add(new ActiveFetch(null, index));
      }
    }
    return candidates;
  }

  private long getDistanceNanos(int voterIndex, long nowNanos) {
    if (!peers.containsPeer(voterIndex)) {
      return -1;
    }
    Peer peer = peers.getPeer(voterIndex);
    return peer.isReachable(nowNanos) ? peer.getRoundTripNanos() : Times.DISTANT_FUTURE;
  }

  private final class ActiveFetch implements MoveTransport.Listener {
    /** Null if the donor is a voter of this shard. */
    final @Nullable SourceCopy copy;

    final int donorIndex;
    final long startNanos = local.getNowNanos();
    CatchUpSource.@Nullable Fetch handle;
    private volatile int donorFinalAttempt;
    private volatile SlotManifest peerManifest = SlotManifest.EMPTY;
    private boolean isDonorStalled;

    ActiveFetch(@Nullable SourceCopy copy, int donorIndex) {
      this.copy = copy;
      this.donorIndex = donorIndex;
    }

    @Override
    public void recordImport(BitSet slots, long visibleThrough) {
      updateCopy(target -> target.recordImport(slots, visibleThrough));
    }

    @Override
    public void deliverRows(List<Entry> rows, Runnable onAccepted) {
      updateCopy(
          target -> {
            rows.stream()
                .filter(target::acceptsRow)
                .forEach(row -> local.environment.rowStore().installRow(row, historyUpdater));
            capacityWaiters.add(onAccepted);
          });
    }

    @Override
    public void recordChanges(long visibleThrough, int finalAttempt) {
      donorFinalAttempt = finalAttempt;
      updateCopy(
          target -> {
            long nowNanos = local.getNowNanos();
            if (visibleThrough != donorVisibleThrough) {
              donorVisibleThrough = visibleThrough;
              donorProgressNanos = nowNanos;
            }
            isDonorStalled = nowNanos - donorProgressNanos > STALLED_DONOR_NANOS;
            target.recordChanges(visibleThrough, finalAttempt, nowNanos);
          });
    }

    @Override
    public void recordMissingLog() {
      updateCopy(SourceCopy::restartCopy);
    }

    @Override
    public void reportLossSequence(int donorSequence) {
      executeIfActive(
          () -> {
            activeFetch = null;
            if (copy == null || !copy.tryFollowDonor(donorSequence)) {
              recordFailure(
                  "its loss sequence " + donorSequence + " differs from that of the copy");
            }
          });
    }

    @Override
    public void recordPeerManifest(SlotManifest manifest) {
      peerManifest = manifest;
    }

    @Override
    public void completeFetch() {
      executeIfActive(
          () -> {
            activeFetch = null;
            keepDonorUntilNanos = Times.DISTANT_PAST;
            local.slots.refreshView();
            if (copy == null) {
              recordPeerCopy();
            }
            // A source voter with a pending entry never has the final rows, although others do.
            if (!local.slots.hasAllCopies()
                && donorFinalAttempt < local.slots.getView().known.attempt()) {
              recordFailure("its copy is incomplete too");
            } else if (!local.slots.hasAllCopies()
                && copy != null
                && copy.awaitsLaterCommit(local.slots.getView().known.lossSequence())) {
              recordFailure("its rows are of a later generation than the commit");
            } else if (isDonorStalled) {
              recordFailure("its log does not advance");
            }
          });
    }

    @Override
    public void failFetch(String reason) {
      executeIfActive(() -> recordFailure(reason));
    }

    private void recordPeerCopy() {
      if (local.slots.getView().selectSlotsAvailableFrom(peerManifest).isEmpty()) {
        lostCopies.recordPeerCopy(donorIndex, startNanos);
      } else if (sourceCopy != null) {
        sourceCopy.recordCompletePeer(donorIndex);
      }
    }

    private void recordFailure(String reason) {
      activeFetch = null;
      retryNanos = local.getNowNanos() + RETRY_DELAY_NANOS;
      if (retryNanos > keepDonorUntilNanos || !local.slots.hasAllCopies()) {
        failureCount++;
        LOGGER
            .atLevel(Integer.bitCount(failureCount) == 1 ? Level.INFO : Level.DEBUG)
            .log(
                "Copying slots from voter {} of {} failed and will be retried: {}",
                donorIndex,
                copy == null ? "this shard" : "the source",
                reason);
      }
    }

    /** The slots can have opened since the last poll. */
    private void updateCopy(Consumer<SourceCopy> update) {
      executeIfActive(
          () -> {
            if (copy != null && copy.isNeeded()) {
              update.accept(copy);
            }
          });
    }

    private void executeIfActive(Runnable task) {
      local.executeUnlessStopped(
          () -> {
            if (equals(activeFetch)) {
              task.run();
            }
          });
    }
  }
}
