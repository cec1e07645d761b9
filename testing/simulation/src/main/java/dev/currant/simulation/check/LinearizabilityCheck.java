package dev.currant.simulation.check;

import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Checks that the writes of each key, and its proven reads without a token, are linearizable.
 *
 * <p>Versions are unique, so they give the only order to try: writes by version, and each read
 * after the write whose version it returned. That order is valid if no operation has a lower
 * position in it than one that ended before it began. The history check separately verifies that a
 * read returns the value of a write that was sent before the read ended.
 */
public final class LinearizabilityCheck {
  /**
   * The position of a key in that order, as the operations that have ended show it.
   *
   * @param version the highest version of a write or a delete
   * @param purgeBound the highest bound that a read returned for a missing value, or 0
   */
  public record Position(long version, long purgeBound) {
    public static final Position START = new Position(0, 0);
  }

  private final Int2ObjectOpenHashMap<Position> positionsByKey = new Int2ObjectOpenHashMap<>();

  /** Call this when an operation is sent, and pass the result to its check. */
  public Position getPosition(int keyIndex) {
    return positionsByKey.getOrDefault(keyIndex, Position.START);
  }

  /** Records a reply that has reached its client, and returns whether it shows a new write. */
  public boolean recordReply(int keyIndex, long version) {
    Position position = getPosition(keyIndex);
    if (Versions.isPurgeBound(version)) {
      positionsByKey.put(
          keyIndex, new Position(position.version, Math.max(position.purgeBound, version)));
      return false;
    }
    if (version > position.version) {
      positionsByKey.put(keyIndex, new Position(version, position.purgeBound));
    }
    return version > position.version;
  }

  /** A purge bound stands for the key's last delete, so it orders only a read of a value. */
  public static void checkRead(Position start, long version, boolean hasValue, Object read) {
    if (version < start.version || (hasValue && version < start.purgeBound)) {
      throw createViolation(start, read);
    }
  }

  /** A backfill takes effect only on a key that was never written, so it may be lower. */
  public static void checkWrite(Position start, long version, Object write) {
    if (version <= Math.max(start.version, start.purgeBound) && !Versions.isBackfill(version)) {
      throw createViolation(start, write);
    }
  }

  private static Violation createViolation(Position start, Object operation) {
    return new Violation("LINEARIZABILITY", start + " was reached before " + operation);
  }
}
