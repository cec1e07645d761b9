package dev.currant.core.replication;

import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pending entries of a replica, and the entries that became visible recently. Owned by the
 * replica thread, except {@link #isSlotGated}.
 */
public final class EntryTable {
  /** How long a visible entry is remembered, so that late votes are not taken for new entries. */
  static final long RETENTION_NANOS = Times.SECOND;

  private final Long2ObjectOpenHashMap<InFlightEntry> entriesByVersion =
      new Long2ObjectOpenHashMap<>();
  private final TreeMap<Long, InFlightEntry> pendingByVersion = new TreeMap<>();
  private final @Nullable InFlightEntry[] pendingBySlot = new InFlightEntry[Slots.SLOT_COUNT];
  private final ArrayDeque<InFlightEntry> visibleEntries = new ArrayDeque<>();

  /** Pending entries that gate reads, in order of arrival and so of their initial gate time. */
  private final LinkedHashSet<InFlightEntry> gatingEntries = new LinkedHashSet<>();

  /** The gating entries whose gate time was moved earlier. */
  private final LinkedHashSet<InFlightEntry> advancedEntries = new LinkedHashSet<>();

  private final AtomicIntegerArray gatingCountBySlot = new AtomicIntegerArray(Slots.SLOT_COUNT);
  private long pendingBytes;

  public @Nullable InFlightEntry findEntry(long version) {
    return entriesByVersion.get(version);
  }

  /** Returns the highest pending version of {@code key} that passes {@code filter}, or null. */
  public @Nullable InFlightEntry findHighestPending(
      byte[] key, int slot, Predicate<InFlightEntry> filter) {
    InFlightEntry highest = null;
    for (InFlightEntry next = pendingBySlot[slot]; next != null; next = next.nextInSlot) {
      if ((highest == null || next.version > highest.version)
          && filter.test(next)
          && Arrays.equals(next.getEntry().getKey(), key)) {
        highest = next;
      }
    }
    return highest;
  }

  /** Returns whether an entry of another coordinator is pending in {@code slot}. Thread-safe. */
  public boolean isSlotGated(int slot) {
    return gatingCountBySlot.get(slot) != 0;
  }

  /** Returns a time up to which no pending entry can have been acknowledged. */
  public long getEarliestGateNanos() {
    if (!advancedEntries.isEmpty()) {
      return Times.DISTANT_PAST;
    }
    return gatingEntries.isEmpty() ? Times.DISTANT_FUTURE : gatingEntries.getFirst().gateNanos;
  }

  public long getLowestPendingVersion() {
    return pendingByVersion.isEmpty() ? Long.MAX_VALUE : pendingByVersion.firstKey();
  }

  public int getPendingCount() {
    return pendingByVersion.size();
  }

  /** Returns a copy, in order of version. */
  public List<InFlightEntry> listPendingEntries() {
    return new ArrayList<>(pendingByVersion.values());
  }

  /** Makes every gating entry gate every read. */
  public void advanceAllGates() {
    gatingEntries.forEach(inFlight -> advanceGate(inFlight, Times.DISTANT_PAST));
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  Collection<InFlightEntry> getAllEntries() {
    return entriesByVersion.values();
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
            inFlight -> new EntryRecord(inFlight.version, true, true, inFlight.maturityNanos, null))
        .toList();
  }

  /** Adds an entry that this replica coordinates. */
  InFlightEntry addPending(Entry entry, long nowNanos) {
    InFlightEntry inFlight = new InFlightEntry(entry, nowNanos);
    entriesByVersion.put(inFlight.version, inFlight);
    pendingByVersion.put(inFlight.version, inFlight);
    pendingBytes += entry.getSizeBytes();
    InFlightEntry head = pendingBySlot[entry.getSlot()];
    inFlight.nextInSlot = head;
    if (head != null) {
      head.previousInSlot = inFlight;
    }
    pendingBySlot[entry.getSlot()] = inFlight;
    return inFlight;
  }

  /** Adds an entry that another coordinator may acknowledge from {@code gateNanos} on. */
  InFlightEntry addGatingPending(Entry entry, long gateNanos, long nowNanos) {
    InFlightEntry inFlight = addPending(entry, nowNanos);
    inFlight.gateNanos = gateNanos;
    gatingEntries.add(inFlight);
    gatingCountBySlot.incrementAndGet(entry.getSlot());
    return inFlight;
  }

  void advanceGate(InFlightEntry inFlight, long gateNanos) {
    if (gateNanos < inFlight.gateNanos && gatingEntries.contains(inFlight)) {
      inFlight.gateNanos = gateNanos;
      advancedEntries.add(inFlight);
    }
  }

  /** Call only after the row is installed, since readers check the slot before the row. */
  void markVisible(InFlightEntry inFlight) {
    Entry entry = inFlight.getEntry();
    inFlight.visible = true;
    pendingByVersion.remove(inFlight.version);
    pendingBytes -= entry.getSizeBytes();
    if (inFlight.nextInSlot != null) {
      inFlight.nextInSlot.previousInSlot = inFlight.previousInSlot;
    }
    if (inFlight.previousInSlot != null) {
      inFlight.previousInSlot.nextInSlot = inFlight.nextInSlot;
    } else {
      pendingBySlot[entry.getSlot()] = inFlight.nextInSlot;
    }
    inFlight.previousInSlot = null;
    inFlight.nextInSlot = null;
    if (gatingEntries.remove(inFlight)) {
      advancedEntries.remove(inFlight);
      gatingCountBySlot.decrementAndGet(entry.getSlot());
    }
    visibleEntries.add(inFlight);
  }

  void removeExpiredEntries(long nowNanos) {
    for (int count = visibleEntries.size(); count > 0; count--) {
      InFlightEntry oldest = visibleEntries.element();
      if (nowNanos - oldest.arrivalNanos < RETENTION_NANOS) {
        return;
      }
      visibleEntries.remove();
      if (oldest.write == null) {
        entriesByVersion.remove(oldest.version);
      } else {
        visibleEntries.add(oldest);
      }
    }
  }
}
