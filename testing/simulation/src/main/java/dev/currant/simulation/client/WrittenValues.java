package dev.currant.simulation.client;

import dev.currant.core.spi.Row;
import dev.currant.history.ReadRecord;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates the values of writes and identifies them in replies. A value is its write's id followed
 * by random bytes. An empty value has no room for an id, so each key gets at most one.
 */
final class WrittenValues {
  private static final int USUAL_MAX_VALUE_BYTES = 300;
  private static final double LARGE_VALUE_PROBABILITY = 0.1;
  private static final double EMPTY_VALUE_PROBABILITY = 0.02;

  private final SimulationContext context;
  private final Scenario scenario;
  private final List<byte @Nullable []> valuesByWriteId = new ArrayList<>();
  private final Map<Integer, Integer> emptyWriteIdsByKeyIndex = new HashMap<>();

  WrittenValues(SimulationContext context, Scenario scenario) {
    this.context = context;
    this.scenario = scenario;
  }

  /** Draws the value of a new write or delete, and returns its id. */
  int createWrite(int keyIndex) {
    int writeId = valuesByWriteId.size();
    if (keyIndex < scenario.getFirstExpiringKeyIndex()
        && context.drawBoolean(scenario.deleteProbability)) {
      valuesByWriteId.add(null);
    } else if (context.drawBoolean(EMPTY_VALUE_PROBABILITY)
        && emptyWriteIdsByKeyIndex.putIfAbsent(keyIndex, writeId) == null) {
      valuesByWriteId.add(new byte[0]);
    } else {
      int maxBytes =
          context.drawBoolean(LARGE_VALUE_PROBABILITY)
              ? scenario.maxValueBytes
              : USUAL_MAX_VALUE_BYTES;
      byte[] value = new byte[context.random().nextInt(Integer.BYTES, maxBytes + 1)];
      context.random().nextBytes(value);
      valuesByWriteId.add(ByteBuffer.wrap(value).putInt(writeId).array());
    }
    return writeId;
  }

  /** Returns null for a delete. */
  byte @Nullable [] getValue(int writeId) {
    return valuesByWriteId.get(writeId);
  }

  /** Returns the {@link ReadRecord#writeId} of a row that a read of the key returned. */
  int identifyValue(int keyIndex, Row row) {
    if (row.valueLength == Row.NO_VALUE) {
      return ReadRecord.MISSING_VALUE;
    }
    if (row.valueLength == 0) {
      return emptyWriteIdsByKeyIndex.getOrDefault(keyIndex, ReadRecord.CORRUPT_VALUE);
    }
    int writeId = row.valueLength < Integer.BYTES ? -1 : ByteBuffer.wrap(row.valueBuffer).getInt();
    byte[] value = writeId >= 0 && writeId < valuesByWriteId.size() ? getValue(writeId) : null;
    return value != null
            && Arrays.equals(value, 0, value.length, row.valueBuffer, 0, row.valueLength)
        ? writeId
        : ReadRecord.CORRUPT_VALUE;
  }
}
