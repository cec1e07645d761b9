package dev.currant.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Accumulates {@link ReadCounts}. The checker's thread owns it. */
public final class ReadCounter {
  private static final class Counts {
    final long firstMillis;
    final IntArrayList readCounts = new IntArrayList();
    final IntArrayList staleCounts = new IntArrayList();

    Counts(long firstMillis) {
      this.firstMillis = firstMillis;
    }
  }

  private final Map<ReadClass, Counts> countsByClass = new LinkedHashMap<>();
  private final LongUnaryOperator referenceClock;

  /** Creates a counter whose {@code referenceClock} converts local nanoseconds. */
  public ReadCounter(LongUnaryOperator referenceClock) {
    this.referenceClock = referenceClock;
  }

  public List<ReadCounts> buildCounts() {
    List<ReadCounts> result = new ArrayList<>();
    countsByClass.forEach(
        (readClass, counts) ->
            result.add(
                new ReadCounts(
                    readClass,
                    counts.firstMillis,
                    counts.readCounts.toIntArray(),
                    counts.staleCounts.toIntArray())));
    return result;
  }

  void addRead(ReadClass readClass, long sentNanos, boolean isStale) {
    long millis = Math.floorDiv(referenceClock.applyAsLong(sentNanos), 1_000_000);
    Counts counts = countsByClass.computeIfAbsent(readClass, _ -> new Counts(millis));
    // A new calibration can move the clock back, within its error.
    int index = Math.toIntExact(Math.max(0, millis - counts.firstMillis));
    while (counts.readCounts.size() <= index) {
      counts.readCounts.add(0);
      counts.staleCounts.add(0);
    }
    counts.readCounts.elements()[index]++;
    counts.staleCounts.elements()[index] += isStale ? 1 : 0;
  }
}
