package dev.currant.core.replication;

import dev.currant.protocol.Versions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Pending entries in order of stamp. One coordinator's versions nearly always arrive in order, so
 * only the exceptions pay for a tree. Owned by the replica thread.
 */
final class PendingByVersion {
  private final PendingQueue[] orderedByCoordinator =
      new PendingQueue[(int) Versions.REPLICA_INDEX_MASK + 1];
  private final long[] highestStampByCoordinator = new long[orderedByCoordinator.length];
  private final TreeMap<Long, InFlightEntry> lateEntries = new TreeMap<>();
  private int entryCount;

  PendingByVersion() {
    Arrays.setAll(orderedByCoordinator, _ -> new PendingQueue());
  }

  void addEntry(InFlightEntry inFlight) {
    entryCount++;
    int coordinatorIndex = Versions.getCoordinatorIndex(inFlight.getStamp());
    if (inFlight.getStamp() > highestStampByCoordinator[coordinatorIndex]) {
      highestStampByCoordinator[coordinatorIndex] = inFlight.getStamp();
      orderedByCoordinator[coordinatorIndex].addEntry(inFlight);
    } else {
      lateEntries.put(inFlight.getStamp(), inFlight);
    }
  }

  /** {@code inFlight} must be marked as visible. */
  void removeEntry(InFlightEntry inFlight) {
    entryCount--;
    if (!lateEntries.isEmpty()) {
      lateEntries.remove(inFlight.getStamp());
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns {@link Long#MAX_VALUE} if no entry is pending. */
  long getLowestStamp() {
    long lowestStamp = lateEntries.isEmpty() ? Long.MAX_VALUE : lateEntries.firstKey();
    for (PendingQueue queue : orderedByCoordinator) {
      InFlightEntry first = queue.peekFirst();
      if (first != null) {
        lowestStamp = Math.min(lowestStamp, first.getStamp());
      }
    }
    return lowestStamp;
  }

  /** See {@link EntryTable#findLowestPendingClock}. */
  long findLowestClock(long maxClock, ToLongFunction<InFlightEntry> clockFunction) {
    long clock = findLowestClock(lateEntries.values(), maxClock, clockFunction);
    for (PendingQueue queue : orderedByCoordinator) {
      clock =
          queue.peekFirst() == null
              ? clock
              : findLowestClock(queue.getEntries(), clock, clockFunction);
    }
    return clock;
  }

  private static long findLowestClock(
      Iterable<InFlightEntry> orderedEntries,
      long maxClock,
      ToLongFunction<InFlightEntry> clockFunction) {
    long clock = maxClock;
    for (InFlightEntry inFlight : orderedEntries) {
      if (inFlight.getStamp() > clock) {
        break;
      }
      clock = inFlight.visible ? clock : Math.min(clock, clockFunction.applyAsLong(inFlight));
    }
    return clock;
  }

  List<InFlightEntry> listEntries() {
    return streamEntries().sorted(Comparator.comparingLong(InFlightEntry::getStamp)).toList();
  }

  /** Returns the entries in no particular order. */
  Stream<InFlightEntry> streamEntries() {
    return Stream.concat(
        Arrays.stream(orderedByCoordinator).flatMap(PendingQueue::streamEntries),
        lateEntries.values().stream());
  }
}
