package dev.currant.core.replication;

import static dev.currant.core.api.Invariants.checkInvariant;

import dev.currant.core.due.DueTime;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.ReservationConflict;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pending entries of a replica, and the entries that became visible recently. Owned by the
 * replica thread, except where noted.
 */
public final class EntryTable {
  /** How long a visible entry is remembered, so that late votes are not taken for new entries. */
  static final long RETENTION_NANOS = Times.SECOND;

  /** The same, for an entry whose votes are still expected. See {@link #awaitedVoterMask}. */
  private static final long EXTENDED_RETENTION_NANOS = 60 * Times.SECOND;

  private static final int MAX_EXTENDED_ENTRY_COUNT = 250_000;
  private static final int MAX_GATE_SCAN_COUNT = 8_192;

  /** {@link #earliestDueNanos} is computed again this long before reads reach it. */
  private static final long DUE_LOOKAHEAD_NANOS = 10 * Times.MILLISECOND;

  /** Keeps that computation to a small share of the thread's time. */
  private static final long DUE_SCAN_INTERVAL_NANOS_PER_ENTRY = 2_000;

  /**
   * The replicas whose late vote would restart the relay of a forgotten entry. At W <= 2 there are
   * none, since the first relay is already marked as committed. Above that it is not, and every
   * peer that has also forgotten the entry relays it again, which multiplies a backlog.
   */
  private final int awaitedVoterMask;

  /** Empty on a voter. */
  public final ReadReplicaGates readReplicaGates;

  public final KeyReservations reservations = new KeyReservations();

  final PeerWriteRates peerWriteRates;

  private final ArrayDeque<InFlightEntry> extendedEntries = new ArrayDeque<>();
  private final EntriesByVersion entriesByVersion = new EntriesByVersion();
  private final PendingByVersion pendingByVersion = new PendingByVersion();
  private final PendingByKey ownByKey = new PendingByKey();
  private final PendingByKey gatingByKey = new PendingByKey();
  private final ArrayDeque<InFlightEntry> visibleEntries = new ArrayDeque<>();

  /** Pending entries that gate reads, in order of arrival and so of their initial gate time. */
  private final PendingQueue gatingEntries = new PendingQueue();

  /** Counts the gating entries with {@link InFlightEntry#gateAdvanced}. */
  private final AtomicInteger advancedCount = new AtomicInteger();

  /** Counts the pending entries with {@link InFlightEntry#isUncovered}. */
  private final AtomicInteger uncoveredCount = new AtomicInteger();

  private final AtomicIntegerArray gatingCountBySlot = new AtomicIntegerArray(Slots.SLOT_COUNT);
  private final AtomicIntegerArray ownCountBySlot = new AtomicIntegerArray(Slots.SLOT_COUNT);

  /** By voter index: the time up to which its stream is complete. */
  private final long[] safeUntilNanosByVoter;

  private Consumer<Payload> pendingListener = _ -> {};
  private long pendingBytes;
  private volatile long unvotedGateNanos = Times.DISTANT_PAST;
  private volatile long unvotedBaseGateNanos = Times.DISTANT_PAST;
  private volatile long earliestDueNanos = Times.DISTANT_FUTURE;
  private long nextDueScanNanos = Times.DISTANT_PAST;

  public EntryTable(int replicaCount, int writeQuorum) {
    this.readReplicaGates = new ReadReplicaGates(replicaCount);
    this.peerWriteRates = new PeerWriteRates(replicaCount);
    this.safeUntilNanosByVoter = new long[replicaCount];
    Arrays.fill(safeUntilNanosByVoter, Times.DISTANT_PAST);
    this.awaitedVoterMask = writeQuorum <= 2 ? 0 : (1 << replicaCount) - 1;
  }

  /** {@code listener} gets each payload that becomes pending. */
  public void setPendingListener(Consumer<Payload> listener) {
    pendingListener = listener;
  }

  /** Returns the highest pending row of {@code key}, which is in {@code slot}, or null. */
  public @Nullable Entry findHighestPendingRow(byte[] key, int slot) {
    InFlightEntry highest =
        isSlotPending(slot) ? findHighestPending(key, Times.DISTANT_FUTURE, Long.MAX_VALUE) : null;
    return highest == null ? null : highest.findRow(key);
  }

  /**
   * Returns the highest pending entry of {@code key}, or null. It leaves out the writes that no
   * peer has, and whose clients still wait: sending one before its vote would cost it its due time.
   */
  public @Nullable InFlightEntry findHighestReleasedPending(byte[] key) {
    return PendingByKey.selectHigher(
        key,
        ownByKey.findHighest(
            key,
            Long.MAX_VALUE,
            own -> !own.isUnflushedOwnWrite() || own.sentBeforeVote || own.write == null),
        gatingByKey.findHighest(key, Long.MAX_VALUE, _ -> true));
  }

  public @Nullable InFlightEntry findEntry(long version) {
    return entriesByVersion.findEntry(version);
  }

  /**
   * Returns the highest pending entry of {@code key} that can have been acknowledged before {@code
   * cutoffNanos} or whose stamp is at most {@code maxStamp}, or null.
   */
  public @Nullable InFlightEntry findHighestPending(byte[] key, long cutoffNanos, long maxStamp) {
    return findHighestPending(key, cutoffNanos, maxStamp, _ -> true);
  }

  /** As the other overload. An entry that fails {@code dueFilter} was not acknowledged. */
  public @Nullable InFlightEntry findHighestPending(
      byte[] key, long cutoffNanos, long maxStamp, Predicate<InFlightEntry> dueFilter) {
    boolean stampReached = maxStamp >= getLowestPendingStamp();
    boolean gateReached = getEarliestGateNanos() < cutoffNanos;
    InFlightEntry own =
        stampReached
            ? ownByKey.findHighest(key, maxStamp, inFlight -> inFlight.getStamp() <= maxStamp)
            : null;
    InFlightEntry gating =
        stampReached || gateReached
            ? gatingByKey.findHighest(
                key,
                gateReached ? Long.MAX_VALUE : maxStamp,
                inFlight -> isRequired(inFlight, cutoffNanos, maxStamp, dueFilter))
            : null;
    return PendingByKey.selectHigher(key, own, gating);
  }

  /**
   * Returns whether an entry pending in {@code slot} can have been settled at another copy before
   * {@code cutoffNanos}. It lacks a vote here, which follows its voter's last promise. That does
   * not hold for an {@linkplain InFlightEntry#isUncovered uncovered} entry. Thread-safe.
   */
  public boolean mayHaveSettledEntry(int slot, long cutoffNanos) {
    return (unvotedBaseGateNanos < cutoffNanos || uncoveredCount.get() > 0) && isSlotPending(slot);
  }

  /**
   * Returns pending entries that cover all those of {@link #mayHaveSettledEntry} for {@code key},
   * or for every key if that is null.
   */
  public List<InFlightEntry> listSettledPending(
      byte @Nullable [] key, long cutoffNanos, Predicate<InFlightEntry> dueFilter) {
    boolean isCovered = unvotedBaseGateNanos >= cutoffNanos;
    if (isCovered && uncoveredCount.get() == 0) {
      return List.of();
    }
    Predicate<InFlightEntry> isSent =
        inFlight ->
            !inFlight.isUnflushedOwnWrite()
                && getWithheldGateNanos(inFlight) < cutoffNanos
                && (!isCovered || inFlight.isUncovered)
                && dueFilter.test(inFlight);
    return key == null
        ? listPendingEntries().stream().filter(isSent).toList()
        : Stream.of(ownByKey, gatingByKey)
            .flatMap(entries -> Stream.ofNullable(entries.findHighest(key, Long.MAX_VALUE, isSent)))
            .toList();
  }

  /** As {@link #findHighestPending}, but returns every such entry, of any key. */
  public List<InFlightEntry> listRequiredPending(
      long cutoffNanos, long maxStamp, Predicate<InFlightEntry> dueFilter) {
    return listPendingEntries().stream()
        .filter(inFlight -> isRequired(inFlight, cutoffNanos, maxStamp, dueFilter))
        .toList();
  }

  private boolean isRequired(
      InFlightEntry inFlight, long cutoffNanos, long maxStamp, Predicate<InFlightEntry> dueFilter) {
    return inFlight.getStamp() <= maxStamp
        || (getGateNanos(inFlight) < cutoffNanos && dueFilter.test(inFlight));
  }

  /** Returns a continuous time before which no pending entry takes effect. Thread-safe. */
  public long getEarliestDueNanos() {
    return earliestDueNanos;
  }

  /** Call this when a peer may first know of the pending entry. */
  void includeDueTime(InFlightEntry inFlight) {
    if (!inFlight.visible && inFlight.getEarliestDueNanos() < earliestDueNanos) {
      earliestDueNanos = inFlight.getEarliestDueNanos();
    }
  }

  /** Raises {@link #getEarliestDueNanos} past the entries that have become visible. */
  public void updateEarliestDueTime(long continuousNowNanos) {
    if (earliestDueNanos < continuousNowNanos + DUE_LOOKAHEAD_NANOS
        && continuousNowNanos >= nextDueScanNanos) {
      earliestDueNanos =
          pendingByVersion
              .streamEntries()
              .filter(inFlight -> !inFlight.isUnflushedOwnWrite())
              .mapToLong(InFlightEntry::getEarliestDueNanos)
              .min()
              .orElse(Times.DISTANT_FUTURE);
      nextDueScanNanos = continuousNowNanos + DUE_SCAN_INTERVAL_NANOS_PER_ENTRY * getPendingCount();
    }
  }

  /** Returns whether an entry of another coordinator is pending in {@code slot}. Thread-safe. */
  public boolean isSlotGated(int slot) {
    return gatingCountBySlot.get(slot) != 0;
  }

  /** Returns whether an entry of any coordinator is pending in {@code slot}. Thread-safe. */
  public boolean isSlotPending(int slot) {
    return ownCountBySlot.get(slot) != 0 || isSlotGated(slot);
  }

  /**
   * Returns whether a gate may be earlier than any published {@link #getEarliestGateNanos}. Readers
   * ask this directly, so that no vote has to wait for a snapshot. Thread-safe.
   */
  public boolean hasAdvancedGates() {
    return advancedCount.get() > 0;
  }

  /** Returns a time up to which no pending entry can have been acknowledged. */
  public long getEarliestGateNanos() {
    if (hasAdvancedGates()) {
      return Times.DISTANT_PAST;
    }
    InFlightEntry first = gatingEntries.peekFirst();
    return first == null
        ? Times.DISTANT_FUTURE
        : Math.max(
            Math.max(first.gateNanos, unvotedGateNanos),
            readReplicaGates.getEarliestGateNanos(getPendingCount()));
  }

  /**
   * As {@link #getEarliestGateNanos}, without the entries whose gate is before {@code cutoffNanos}.
   * Those are added to {@code excludedPayloads}, unless so many are pending that the search is
   * skipped.
   */
  public long findEarliestGateFrom(long cutoffNanos, List<Payload> excludedPayloads) {
    if (getEarliestGateNanos() >= cutoffNanos || getPendingCount() > MAX_GATE_SCAN_COUNT) {
      return getEarliestGateNanos();
    }
    long earliestNanos = Times.DISTANT_FUTURE;
    for (InFlightEntry inFlight : gatingEntries.streamEntries().toList()) {
      long gateNanos = getGateNanos(inFlight);
      if (gateNanos < cutoffNanos) {
        excludedPayloads.add(inFlight.getPayload());
      } else {
        earliestNanos = Math.min(earliestNanos, gateNanos);
      }
    }
    return earliestNanos;
  }

  /** Returns the earliest time at which a pending entry can have been acknowledged. */
  private long getGateNanos(InFlightEntry inFlight) {
    return inFlight.gateAdvanced
        ? inFlight.gateNanos
        : Math.max(
            Math.max(inFlight.gateNanos, unvotedGateNanos),
            Math.max(getWithheldGateNanos(inFlight), readReplicaGates.getGateNanos(inFlight)));
  }

  /**
   * An entry whose local vote a move withholds is pending for the whole handoff. It needs the vote
   * of a peer that has not voted yet, so the streams of the other peers do not gate it. A quorum
   * read can commit a row of a batch with votes of its own, so batches are excluded.
   */
  private long getWithheldGateNanos(InFlightEntry inFlight) {
    if (!inFlight.voteWithheld
        || !inFlight.gating
        || inFlight.gateAdvanced
        || inFlight.lacksCastVotes
        || inFlight.payload instanceof EntryBatch) {
      return Times.DISTANT_PAST;
    }
    long gateNanos = Times.DISTANT_FUTURE;
    for (int index = 0; index < safeUntilNanosByVoter.length; index++) {
      if (!inFlight.hasVoteOf(index)) {
        gateNanos = Math.min(gateNanos, safeUntilNanosByVoter[index]);
      }
    }
    return gateNanos;
  }

  /** As {@link #setUnvotedGateNanos}, for one voter. The local voter's is the distant future. */
  public void setSafeUntilNanos(int voterIndex, long safeUntilNanos) {
    safeUntilNanosByVoter[voterIndex] = safeUntilNanos;
  }

  /**
   * Sets the time up to which every peer's stream is complete. A pending entry that this replica
   * has not voted for lacks a vote from one of those streams, so it cannot be acknowledged earlier,
   * and a slow local disk delays no read. Nor can it take effect before {@code baseGateNanos}.
   */
  public void setUnvotedGateNanos(long gateNanos, long baseGateNanos) {
    unvotedBaseGateNanos = baseGateNanos;
    unvotedGateNanos = gateNanos;
  }

  public long getLowestPendingStamp() {
    return pendingByVersion.getLowestStamp();
  }

  boolean hasPendingBackfill() {
    return listPendingEntries().stream()
        .anyMatch(inFlight -> Versions.isBackfill(inFlight.version));
  }

  /**
   * Returns the minimum of {@code maxClock} and of {@code clockFunction} over the pending entries,
   * or less if too many are pending. The function must return at least an entry's stamp minus 1.
   */
  long findLowestPendingClock(long maxClock, ToLongFunction<InFlightEntry> clockFunction) {
    return getPendingCount() > MAX_GATE_SCAN_COUNT
        ? Math.min(maxClock, getLowestPendingStamp() - 1)
        : pendingByVersion.findLowestClock(maxClock, clockFunction);
  }

  public int getPendingCount() {
    return pendingByVersion.getEntryCount();
  }

  /** Returns a copy, in order of stamp. */
  List<InFlightEntry> listPendingEntries() {
    return pendingByVersion.listEntries();
  }

  /** Returns the pending entries of other coordinators, in order of arrival. */
  Stream<InFlightEntry> streamGatingEntries() {
    return gatingEntries.streamEntries();
  }

  /** Makes every gating entry gate every read. */
  public void advanceAllGates() {
    gatingEntries.streamEntries().forEach(inFlight -> advanceGate(inFlight, Times.DISTANT_PAST));
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  Collection<InFlightEntry> getAllEntries() {
    return entriesByVersion.listEntries();
  }

  /**
   * Returns this replica's votes for the visible entries of one coordinator. A stream that
   * overflows takes votes with it, and the coordinator needs their maturity to acknowledge.
   */
  List<EntryRecord> describeRecentVotes(int localIndex, int coordinatorIndex) {
    return visibleEntries.stream()
        .filter(inFlight -> inFlight.hasVoteOf(localIndex))
        .filter(inFlight -> Versions.getCoordinatorIndex(inFlight.version) == coordinatorIndex)
        .map(
            inFlight ->
                new EntryRecord(
                    inFlight.version, true, true, inFlight.maturityNanos, inFlight.firmNanos, null))
        .toList();
  }

  /** Replaces the reservations of earlier incarnations, whose stamps are below {@code clock}. */
  void inheritReservations(long clock) {
    reservations.reserveAllKeys(clock);
    for (InFlightEntry inFlight : getAllEntries()) {
      inFlight.conflicting = inFlight.payload != null && reservations.hasConflict(inFlight.payload);
    }
  }

  /**
   * Returns the records that must precede this replica's votes in a new stream to a coordinator.
   */
  List<ReservationConflict> describeConflicts(int coordinatorIndex) {
    return getAllEntries().stream()
        .filter(inFlight -> inFlight.conflicting)
        .filter(inFlight -> Versions.getCoordinatorIndex(inFlight.version) == coordinatorIndex)
        .map(inFlight -> new ReservationConflict(inFlight.version))
        .toList();
  }

  /** Adds an entry that this replica coordinates. */
  InFlightEntry addOwnPending(Payload payload, long nowNanos) {
    InFlightEntry inFlight = addPending(payload, nowNanos);
    ownByKey.addEntry(inFlight);
    addToSlotCounts(ownCountBySlot, payload, 1);
    return inFlight;
  }

  private InFlightEntry addPending(Payload payload, long nowNanos) {
    InFlightEntry inFlight = new InFlightEntry(payload, nowNanos);
    checkInvariant(entriesByVersion.tryAddEntry(inFlight), "versions are unique", inFlight.version);
    inFlight.conflicting = reservations.hasConflict(payload);
    pendingByVersion.addEntry(inFlight);
    pendingListener.accept(payload);
    pendingBytes += payload.getSizeBytes();
    if (payload instanceof EntryBatch) {
      markUncovered(inFlight);
    }
    return inFlight;
  }

  /** Adds an entry that another coordinator may acknowledge from {@code gateNanos} on. */
  InFlightEntry addGatingPending(Payload payload, long gateNanos, long nowNanos) {
    return addGatingPending(payload, gateNanos, /* dueTime= */ null, nowNanos);
  }

  InFlightEntry addGatingPending(
      Payload payload, long gateNanos, @Nullable DueTime dueTime, long nowNanos) {
    InFlightEntry inFlight = addPending(payload, nowNanos);
    inFlight.dueTime = dueTime;
    includeDueTime(inFlight);
    inFlight.gateNanos = gateNanos;
    inFlight.gating = true;
    gatingEntries.addEntry(inFlight);
    gatingByKey.addEntry(inFlight);
    addToSlotCounts(gatingCountBySlot, payload, 1);
    peerWriteRates.countPayload(payload, nowNanos);
    return inFlight;
  }

  void markUncovered(InFlightEntry inFlight) {
    if (!inFlight.visible && !inFlight.isUncovered) {
      inFlight.isUncovered = true;
      uncoveredCount.incrementAndGet();
    }
  }

  void advanceGate(InFlightEntry inFlight, long gateNanos) {
    if (inFlight.gating && !inFlight.visible) {
      inFlight.gateNanos = Math.min(inFlight.gateNanos, gateNanos);
      advancedCount.addAndGet(inFlight.gateAdvanced ? 0 : 1);
      inFlight.gateAdvanced = true;
    }
  }

  /** Call only after the row is installed, since readers check the slot before the row. */
  void markVisible(InFlightEntry inFlight) {
    Payload payload = inFlight.getPayload();
    checkInvariant(!inFlight.visible, "an entry becomes visible once", inFlight.version);
    inFlight.visible = true;
    pendingByVersion.removeEntry(inFlight);
    pendingBytes -= payload.getSizeBytes();
    checkInvariant(
        getPendingCount() > 0 || pendingBytes == 0,
        "an entry releases the bytes that it was charged",
        inFlight.version);
    if (inFlight.isUncovered) {
      uncoveredCount.decrementAndGet();
    }
    if (inFlight.gating) {
      if (inFlight.gateAdvanced) {
        advancedCount.decrementAndGet();
      }
      gatingByKey.removeEntry(inFlight);
      readReplicaGates.removeEntry(inFlight);
      addToSlotCounts(gatingCountBySlot, payload, -1);
    } else {
      ownByKey.removeEntry(inFlight);
      addToSlotCounts(ownCountBySlot, payload, -1);
    }
    visibleEntries.add(inFlight);
  }

  /** Forgets a pending entry, so that no peer is told that it is committed. */
  void removePending(InFlightEntry inFlight) {
    inFlight.discarded = true;
    inFlight.loggedAsCommitted = true;
    markVisible(inFlight);
    entriesByVersion.removeEntry(visibleEntries.removeLast().version);
  }

  private static void addToSlotCounts(AtomicIntegerArray countBySlot, Payload payload, int delta) {
    for (int index = 0; index < payload.getEntryCount(); index++) {
      countBySlot.addAndGet(payload.getEntrySlot(index), delta);
    }
  }

  void removeExpiredEntries(long nowNanos) {
    while (!extendedEntries.isEmpty()
        && (extendedEntries.size() > MAX_EXTENDED_ENTRY_COUNT
            || nowNanos - extendedEntries.element().arrivalNanos >= EXTENDED_RETENTION_NANOS)) {
      entriesByVersion.removeEntry(extendedEntries.remove().version);
    }
    for (int count = visibleEntries.size(); count > 0; count--) {
      InFlightEntry oldest = visibleEntries.element();
      if (nowNanos - oldest.arrivalNanos < RETENTION_NANOS) {
        return;
      }
      visibleEntries.remove();
      if (oldest.write != null) {
        visibleEntries.add(oldest);
      } else if ((awaitedVoterMask & ~oldest.voterMask) != 0) {
        extendedEntries.add(oldest);
      } else {
        entriesByVersion.removeEntry(oldest.version);
      }
    }
  }
}
