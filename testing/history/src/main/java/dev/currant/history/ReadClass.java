package dev.currant.history;

import dev.currant.protocol.ReadPath;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The attributes of a dynamic read that decide which series of the stale bound it belongs to. */
public record ReadClass(
    int regionIndex, double confidence, boolean isSingleReplica, boolean isSaleKey) {

  static ReadClass classifyRead(ReadRecord read, IntPredicate saleKeys) {
    return new ReadClass(
        read.regionIndex(),
        read.requestedConfidence(),
        read.path() != ReadPath.QUORUM,
        saleKeys.test(read.keyIndex()));
  }

  /** Returns 1-p in units of 1 / {@link SlidingWindow#FULL_BUDGET}. */
  int computeBudget() {
    return (int) Math.round((1 - confidence) * SlidingWindow.FULL_BUDGET);
  }

  List<ReadSelection> listSelections() {
    List<ReadSelection> selections = new ArrayList<>();
    // Each bit of the mask narrows the selection by one attribute.
    for (int mask = 0; mask < 16; mask++) {
      var selection =
          new ReadSelection(
              (mask & 1) != 0 ? regionIndex : null,
              (mask & 2) != 0 ? confidence : null,
              (mask & 4) != 0,
              (mask & 8) != 0);
      if ((isSingleReplica || !selection.isSingleReplicaOnly())
          && (isSaleKey || !selection.isSaleKeysOnly())) {
        selections.add(selection);
      }
    }
    return selections;
  }
}
