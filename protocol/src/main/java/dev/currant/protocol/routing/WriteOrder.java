package dev.currant.protocol.routing;

import static dev.currant.protocol.routing.Times.NEVER;

import dev.currant.protocol.WriteFence;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * Keeps the writes of one lane, such as a session's writes of one key, in the order of their start.
 * A caller may stop waiting for a write at any time, unknown to the sender, and write the key
 * again.
 *
 * <p>One connection keeps that order by itself. A write goes to another only once every earlier one
 * has ended or expired, and a refused write is not sent again past a later one. Owned by one
 * thread.
 */
final class WriteOrder<R extends RoutedRequest<R>> {
  /** The active writes of one lane, oldest first. */
  static final class Lane<R extends RoutedRequest<R>> {
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    private final Object key;
    private int activeCount;
    int abandonedCount;

    /** Omits a write whose expired attempt the shard's fence covers. */
    private final TreeMap<Long, R> writesBySequence = new TreeMap<>();

    /** Every write that has an attempt or is abandoned. Refused ones are removed lazily. */
    private final TreeMap<Long, R> attemptedWrites = new TreeMap<>();

    /** The highest finished write that may have a version, or was evaluated on the row. */
    private long highestStampedSequence;

    private long firstBlockedSequence = NO_SEQUENCE;

    private Lane(Object key) {
      this.key = key;
    }

    /**
     * Returns whether {@code write} was refused and must fail, since a later one may have reached
     * the row.
     */
    boolean isSuperseded(R write) {
      return write.attemptMask == 0 && write.sequence < highestStampedSequence;
    }

    /**
     * Returns from when {@code write} may go to {@code target}. Earlier attempts that have expired
     * by now go to {@code fence}.
     */
    long findStartNanos(R write, Target target, WriteFence fence, long nowNanos) {
      if (hasLaterAttempt(write)) {
        return NEVER;
      }
      for (var previous = writesBySequence.lowerEntry(write.sequence);
          previous != null;
          previous = writesBySequence.lowerEntry(write.sequence)) {
        R earlier = previous.getValue();
        if (earlier.attemptMask == target.getAttemptBit() && earlier.isBulk() == write.isBulk()) {
          // That write was itself ordered after all before it.
          break;
        }
        if (earlier.sentMask == 0 && !earlier.abandoned) {
          return NEVER;
        }
        if (earlier.expiryNanos > nowNanos) {
          return earlier.expiryNanos;
        }
        fence.recordAbandonedWrite(earlier.beforeClock);
        writesBySequence.remove(earlier.sequence);
      }
      return nowNanos;
    }

    void recordBlockedWrite(R write) {
      firstBlockedSequence = Math.min(firstBlockedSequence, write.sequence);
    }

    void recordAttempt(R write) {
      writesBySequence.put(write.sequence, write);
      attemptedWrites.put(write.sequence, write);
    }

    /** Passes the blocked writes to {@code router}, oldest first, until one is blocked again. */
    void resumeWrites(ObjLongConsumer<R> router, long nowNanos) {
      long startSequence = firstBlockedSequence;
      if (startSequence == NO_SEQUENCE) {
        return;
      }
      firstBlockedSequence = NO_SEQUENCE;
      for (var next = writesBySequence.ceilingEntry(startSequence);
          next != null && firstBlockedSequence == NO_SEQUENCE;
          next = writesBySequence.higherEntry(next.getKey())) {
        router.accept(next.getValue(), nowNanos);
      }
    }

    private boolean hasLaterAttempt(R write) {
      while (attemptedWrites.higherKey(write.sequence) != null) {
        R later = attemptedWrites.lastEntry().getValue();
        if (later.attemptMask != 0 || later.abandoned) {
          return true;
        }
        attemptedWrites.remove(later.sequence);
      }
      return false;
    }
  }

  private final Map<Object, Lane<R>> lanes = new HashMap<>();
  private long lastSequence;

  void addWrite(R write, Object laneKey) {
    Lane<R> lane = lanes.computeIfAbsent(laneKey, Lane::new);
    write.lane = lane;
    lane.activeCount++;
    write.sequence = ++lastSequence;
    lane.writesBySequence.put(write.sequence, write);
  }

  void removeWrite(R write, Lane<R> lane, boolean mayHaveReachedRow) {
    lane.writesBySequence.remove(write.sequence);
    lane.attemptedWrites.remove(write.sequence);
    lane.abandonedCount -= write.abandoned ? 1 : 0;
    if (mayHaveReachedRow) {
      lane.highestStampedSequence = Math.max(lane.highestStampedSequence, write.sequence);
    }
    if (--lane.activeCount == 0) {
      lanes.remove(lane.key);
    }
  }
}
