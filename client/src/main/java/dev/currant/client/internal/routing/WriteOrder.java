package dev.currant.client.internal.routing;

import static dev.currant.client.internal.platform.ClientClock.NANOS_PER_MILLI;
import static dev.currant.client.internal.platform.ClientClock.NEVER;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.WriteRequest;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.session.ShardState;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyHash;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's writes of one key in the order of their calls. A caller may stop waiting for a
 * write at any time, unknown to the client, and write the key again.
 *
 * <p>One connection keeps that order by itself. A write goes to another only once every earlier one
 * has ended or expired, and a refused write is not sent again past a later one. Owned by the
 * shard's I/O thread.
 */
public final class WriteOrder {
  private record LaneKey(SessionTokens session, long keyHash) {}

  /** The active writes of one key and session, oldest first. */
  public static final class Lane {
    private final LaneKey key;
    private int activeCount;

    /** Omits a write whose expired attempt the shard's fence covers. */
    private final TreeMap<Long, WriteRequest> writesBySequence = new TreeMap<>();

    /** Every write that has an attempt or is abandoned. Refused ones are removed lazily. */
    private final TreeMap<Long, WriteRequest> attemptedWrites = new TreeMap<>();

    /** The highest finished write that has, or may have, a version. */
    private long highestStampedSequence;

    /** The lowest write that waits for another one, or {@link Long#MAX_VALUE}. */
    private long firstBlockedSequence = Long.MAX_VALUE;

    private Lane(LaneKey key) {
      this.key = key;
    }
  }

  private final ShardState shard;
  private final ObjLongConsumer<Request> router;
  private final Map<LaneKey, Lane> lanes = new HashMap<>();
  private long lastSequence;

  WriteOrder(ShardState shard, ObjLongConsumer<Request> router) {
    this.shard = shard;
    this.router = router;
  }

  void addWrite(WriteRequest write) {
    Lane lane = lanes.computeIfAbsent(createKey(write), Lane::new);

    lane.activeCount++;
    write.sequence = ++lastSequence;
    lane.writesBySequence.put(write.sequence, write);
  }

  /**
   * Returns {@code nowNanos} if the caller must now send {@code write} to {@code node}, and
   * otherwise when to ask again.
   */
  long reserveAttempt(WriteRequest write, Node node, long nowNanos) {
    Lane lane = Objects.requireNonNull(lanes.get(createKey(write)));
    if (isSuperseded(write)) {
      return nowNanos + 1;
    }
    long startNanos =
        isSuperseded(write, lane) ? NEVER : findStartNanos(write, lane, node, nowNanos);
    if (startNanos <= nowNanos
        && !(write.group.ready.isDone()
            && Objects.requireNonNull(write.routes).tryOrderAfterFormerOwners(write.slot))) {
      startNanos = nowNanos + NANOS_PER_MILLI;
    }
    if (startNanos > nowNanos) {
      lane.firstBlockedSequence = Math.min(lane.firstBlockedSequence, write.sequence);
    } else {
      lane.writesBySequence.put(write.sequence, write);
      lane.attemptedWrites.put(write.sequence, write);
    }
    return startNanos;
  }

  /**
   * Returns whether {@code write} was refused and must fail, since a later one may have a version.
   */
  boolean isSuperseded(WriteRequest write) {
    return write.attemptMask == 0
        && write.sequence
            < Objects.requireNonNull(lanes.get(createKey(write))).highestStampedSequence;
  }

  /**
   * Call after {@code write} has finished with {@code error}, or with its reply if that is null.
   */
  void removeWrite(WriteRequest write, @Nullable CurrantException error) {
    Lane lane = Objects.requireNonNull(lanes.get(createKey(write)));
    lane.writesBySequence.remove(write.sequence);
    lane.attemptedWrites.remove(write.sequence);
    if (error == null || error.getCode() == ErrorCode.UNKNOWN) {
      lane.highestStampedSequence = Math.max(lane.highestStampedSequence, write.sequence);
    }
    if (--lane.activeCount == 0) {
      lanes.remove(lane.key);
    }
    resumeWrites(write);
  }

  /**
   * Continues the blocked writes of the lane of {@code changedWrite}, whose attempt has begun or
   * ended.
   */
  void resumeWrites(WriteRequest changedWrite) {
    Lane lane = lanes.get(createKey(changedWrite));
    if (lane == null || lane.firstBlockedSequence == Long.MAX_VALUE) {
      return;
    }
    long startSequence = lane.firstBlockedSequence;
    lane.firstBlockedSequence = Long.MAX_VALUE;
    long nowNanos = shard.clock.getNanos();
    for (var next = lane.writesBySequence.ceilingEntry(startSequence);
        next != null && lane.firstBlockedSequence == Long.MAX_VALUE;
        next = lane.writesBySequence.higherEntry(next.getKey())) {
      WriteRequest write = next.getValue();
      if (write.attemptMask == 0) {
        router.accept(write, nowNanos);
      }
    }
  }

  private static boolean isSuperseded(WriteRequest write, Lane lane) {
    while (lane.attemptedWrites.higherKey(write.sequence) != null) {
      WriteRequest later = lane.attemptedWrites.lastEntry().getValue();
      if (later.attemptMask != 0 || later.abandoned) {
        return true;
      }
      lane.attemptedWrites.remove(later.sequence);
    }
    return false;
  }

  private long findStartNanos(WriteRequest write, Lane lane, Node node, long nowNanos) {
    for (var previous = lane.writesBySequence.lowerEntry(write.sequence);
        previous != null;
        previous = lane.writesBySequence.lowerEntry(write.sequence)) {
      WriteRequest earlier = previous.getValue();
      if (earlier.attemptMask == node.attemptBit
          && earlier.options.isBulk() == write.options.isBulk()) {
        // That write was itself ordered after all before it.
        break;
      }
      if ((earlier.sentMask == 0 && !earlier.abandoned) || !earlier.hasVersionBounds()) {
        return NEVER;
      }
      if (earlier.expiryNanos > nowNanos) {
        return earlier.expiryNanos;
      }
      shard.writeFence.recordAbandonedWrite(earlier.beforeClock);
      lane.writesBySequence.remove(earlier.sequence);
    }
    return nowNanos;
  }

  private static LaneKey createKey(WriteRequest write) {
    return new LaneKey(write.session, KeyHash.hashKey(write.key));
  }
}
