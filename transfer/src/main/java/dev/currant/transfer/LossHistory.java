package dev.currant.transfer;

import dev.currant.protocol.Slots;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The erasures and forced recoveries that have affected each slot, also in shards that a reshard
 * has removed since.
 *
 * @param lossesByFirstSlot texts of the form {@code SHARD:IDENTITY-SEQUENCE-CLOCK}
 */
record LossHistory(NavigableMap<Integer, List<String>> lossesByFirstSlot) {
  /** An identity has a fixed width, and each {@code cluster init} draws a higher one. */
  private static final Comparator<String> SHARD_LOSS_ORDER =
      Comparator.<String, String>comparing(loss -> loss.split("-", -1)[0])
          .thenComparingInt(loss -> Integer.parseInt(loss.split("-", -1)[1]));

  List<String> listLosses() {
    return lossesByFirstSlot.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }

  /** Returns the generations that the losses of {@code slot} began. */
  List<String> listGenerations(int slot) {
    return lossesByFirstSlot.floorEntry(slot).getValue().stream()
        .map(loss -> loss.substring(loss.indexOf(':') + 1))
        .toList();
  }

  /** Returns the slots that the shard has owned since its last loss, or none if it had no loss. */
  BitSet selectAffectedSlots(int shardIndex) {
    String lastLoss =
        listLosses().stream()
            .filter(loss -> loss.startsWith(shardIndex + ":"))
            .max(SHARD_LOSS_ORDER)
            .orElse("");
    return selectSlots(losses -> losses.contains(lastLoss));
  }

  /** Returns the slots that name any loss of the shard. */
  BitSet selectEverAffectedSlots(int shardIndex) {
    return selectSlots(
        losses -> losses.stream().anyMatch(loss -> loss.startsWith(shardIndex + ":")));
  }

  BitSet selectSlots(Predicate<List<String>> predicate) {
    BitSet slots = new BitSet();
    lossesByFirstSlot.forEach(
        (firstSlot, losses) -> {
          Integer nextSlot = lossesByFirstSlot.higherKey(firstSlot);
          int endSlot = Objects.requireNonNullElse(nextSlot, Slots.SLOT_COUNT);
          slots.set(firstSlot, endSlot, predicate.test(losses));
        });
    return slots;
  }
}
