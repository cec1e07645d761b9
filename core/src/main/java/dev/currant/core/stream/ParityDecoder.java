package dev.currant.core.stream;

import dev.currant.core.wire.ParityWindow;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Recovers missing segments from {@link WindowParity} sections, by Gauss-Jordan elimination. Owned
 * by the replica thread.
 */
final class ParityDecoder {
  /** More losses in one window are a burst, which only a retransmission repairs. */
  private static final int MAX_UNKNOWN_COUNT = 8;

  private static final int MAX_EQUATION_COUNT = 16;

  /** Gets each recovered segment. */
  interface SegmentConsumer {
    void acceptSegment(long number, byte[] data);
  }

  /** A linear combination of the symbols of missing segments, and its value. */
  private static final class Equation {
    /** By segment number. None is 0. */
    final Long2IntSortedMap coefficients = new Long2IntAVLTreeMap();

    byte[] value;

    Equation(byte[] value) {
      this.value = value;
    }

    void addMultiple(Equation other, int factor) {
      if (factor == 0) {
        return;
      }
      for (long number : other.coefficients.keySet()) {
        int sum =
            coefficients.remove(number)
                ^ GaloisField.multiplyElements(factor, other.coefficients.get(number));
        if (sum != 0) {
          coefficients.put(number, sum);
        }
      }
      value = Arrays.copyOf(value, Math.max(value.length, other.value.length));
      for (int index = 0; index < other.value.length; index++) {
        value[index] ^=
            (byte) GaloisField.multiplyElements(factor, Byte.toUnsignedInt(other.value[index]));
      }
    }
  }

  private final SegmentConsumer segmentConsumer;

  /** By pivot: a segment whose coefficient is 1 in this equation, and 0 in the others. */
  private final Long2ObjectSortedMap<Equation> equations = new Long2ObjectAVLTreeMap<>();

  ParityDecoder(SegmentConsumer segmentConsumer) {
    this.segmentConsumer = segmentConsumer;
  }

  /** {@code segmentLookup} must return each segment of {@code window} that has been received. */
  void addParity(
      ParityWindow window, byte[] parity, LongFunction<byte @Nullable []> segmentLookup) {
    Equation equation = new Equation(parity);
    for (long number = window.firstNumber(); number < window.endNumber(); number++) {
      if (segmentLookup.apply(number) == null) {
        equation.coefficients.put(number, WindowParity.getCoefficient(window, number));
      }
    }
    if (!equation.coefficients.isEmpty()
        && equation.coefficients.size() <= MAX_UNKNOWN_COUNT
        && equations.size() < MAX_EQUATION_COUNT) {
      equation.addMultiple(new Equation(WindowParity.encodeParity(window, segmentLookup)), 1);
      addEquation(equation);
    }
  }

  /** Substitutes a segment that was missing. The consumer may get that segment too. */
  void addSegment(long number, byte[] data) {
    if (!equations.isEmpty()
        && equations.values().stream().anyMatch(each -> each.coefficients.containsKey(number))) {
      Equation equation = new Equation(WindowParity.encodeSymbol(data));
      equation.coefficients.put(number, 1);
      addEquation(equation);
    }
  }

  private void addEquation(Equation equation) {
    equations.forEach(
        (pivot, other) -> equation.addMultiple(other, equation.coefficients.get(pivot)));
    if (equation.coefficients.isEmpty()) {
      return;
    }
    long pivot = equation.coefficients.firstLongKey();
    Equation normalized = new Equation(new byte[WindowParity.LENGTH_BYTES]);
    normalized.addMultiple(equation, GaloisField.invertElement(equation.coefficients.get(pivot)));
    for (Equation other : equations.values()) {
      other.addMultiple(normalized, other.coefficients.get(pivot));
    }
    equations.put(pivot, normalized);
    deliverSolvedSegments();
  }

  private void deliverSolvedSegments() {
    List<Equation> solvedEquations = new ArrayList<>();
    equations.values().removeIf(each -> each.coefficients.size() == 1 && solvedEquations.add(each));
    for (Equation equation : solvedEquations) {
      byte[] data = WindowParity.decodeSymbol(equation.value);
      if (data != null) {
        segmentConsumer.acceptSegment(equation.coefficients.firstLongKey(), data);
      }
    }
  }
}
