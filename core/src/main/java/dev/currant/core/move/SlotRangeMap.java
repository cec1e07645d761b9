package dev.currant.core.move;

import dev.currant.protocol.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** One value for each slot, stored as ranges of equal values. Immutable. */
final class SlotRangeMap<T> {
  private final int[] firstSlots;
  private final List<T> values;

  private SlotRangeMap(int[] firstSlots, List<T> values) {
    this.firstSlots = firstSlots;
    this.values = values;
  }

  static <T> SlotRangeMap<T> createUniform(T value) {
    return new SlotRangeMap<>(new int[] {0}, List.of(value));
  }

  static <T> SlotRangeMap<T> createFromSlots(IntFunction<T> valueSource) {
    return buildMap(valueSource, slot -> slot + 1);
  }

  T getValue(int slot) {
    return values.get(findRangeIndex(slot));
  }

  BitSet selectSlots(Predicate<T> predicate) {
    BitSet slots = new BitSet();
    for (int index = 0; index < firstSlots.length; index++) {
      if (predicate.test(values.get(index))) {
        slots.set(firstSlots[index], findRangeEnd(firstSlots[index]));
      }
    }
    return slots;
  }

  SlotRangeMap<T> updateSlots(BitSet slots, UnaryOperator<T> update) {
    return buildMap(
        slot -> slots.get(slot) ? update.apply(getValue(slot)) : getValue(slot),
        slot -> {
          int changeSlot = slots.get(slot) ? slots.nextClearBit(slot) : slots.nextSetBit(slot);
          return changeSlot < 0 ? findRangeEnd(slot) : Math.min(changeSlot, findRangeEnd(slot));
        });
  }

  <U, R> SlotRangeMap<R> combineWith(SlotRangeMap<U> other, BiFunction<T, U, R> combiner) {
    return buildMap(
        slot -> combiner.apply(getValue(slot), other.getValue(slot)),
        slot -> Math.min(findRangeEnd(slot), other.findRangeEnd(slot)));
  }

  void encodeTo(DataOutput output, Encoder<T> valueEncoder) throws IOException {
    for (int index = 0; index < firstSlots.length; index++) {
      valueEncoder.encodeTo(values.get(index), output);
      output.writeChar(findRangeEnd(firstSlots[index]));
    }
  }

  static <T> SlotRangeMap<T> decodeFrom(ByteBuffer input, Function<ByteBuffer, T> valueDecoder) {
    return buildMap(_ -> valueDecoder.apply(input), _ -> input.getChar());
  }

  /**
   * Appends one more field of each value. If it {@code isLast}, zeros in every slot are omitted.
   */
  void encodeTrailingField(DataOutput output, ToIntFunction<T> getter, boolean isLast)
      throws IOException {
    if (!isLast || values.stream().anyMatch(value -> getter.applyAsInt(value) != 0)) {
      combineWith(this, (value, _) -> getter.applyAsInt(value))
          .encodeTo(output, (field, target) -> target.writeInt(field));
    }
  }

  /** Returns this map with the field that {@link #encodeTrailingField} wrote. */
  SlotRangeMap<T> decodeTrailingField(ByteBuffer input, BiFunction<T, Integer, T> setter) {
    return input.hasRemaining() ? combineWith(decodeFrom(input, ByteBuffer::getInt), setter) : this;
  }

  /** Calls {@code valueSource} and then {@code endSource} with the first slot of each range. */
  private static <T> SlotRangeMap<T> buildMap(
      IntFunction<T> valueSource, IntUnaryOperator endSource) {
    IntArrayList firstSlots = new IntArrayList();
    List<T> values = new ArrayList<>();
    for (int slot = 0; slot < Slots.SLOT_COUNT; ) {
      T value = valueSource.apply(slot);
      if (values.isEmpty() || !values.getLast().equals(value)) {
        firstSlots.add(slot);
        values.add(value);
      }
      int endSlot = endSource.applyAsInt(slot);
      if (endSlot <= slot) {
        throw new IllegalArgumentException("slot range " + slot + " to " + endSlot + " is empty");
      }
      slot = endSlot;
    }
    return new SlotRangeMap<>(firstSlots.toIntArray(), values);
  }

  private int findRangeIndex(int slot) {
    int index = Arrays.binarySearch(firstSlots, slot);
    return index >= 0 ? index : -index - 2;
  }

  private int findRangeEnd(int slot) {
    int nextIndex = findRangeIndex(slot) + 1;
    return nextIndex < firstSlots.length ? firstSlots[nextIndex] : Slots.SLOT_COUNT;
  }
}
