package dev.currant.server.request;

import dev.currant.core.spi.Clock;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for the handoff of their slot, and then continue in the order in which they
 * started. Bounded by the memory budget of their requests. Owned by one I/O thread.
 *
 * <p>The replica refuses a write of a moved slot only when it leaves the replica's own queue. So an
 * ordered write is forwarded or repeated only once the replica has no other write of its slot.
 * Likewise, it takes another route than its connection's forwarded writes only once those have
 * ended.
 */
final class HandoffQueue {
  private static final long CHECK_INTERVAL_MILLIS = 1;

  /** Thousands at once would delay the thread's reads. */
  private static final int MAX_RESUMED_COUNT = 32;

  private static final long EXPIRY_INTERVAL_NANOS = 10_000_000;

  private record ConnectionSlot(long clientId, int slot) {
    ConnectionSlot(Operation write) {
      this(write.request.settings.options.clientId, write.slot);
    }
  }

  /** One connection's unanswered ordered writes of one slot at another shard. */
  private static final class ForwardedWrites {
    /** Later writes, for which the slot has another owner. */
    final List<Operation> waitingWrites = new ArrayList<>();

    int shardIndex;
    int count;
  }

  private final int shardIndex;
  private final Runnable pipelineStarter;
  private final IntPredicate isInHandoff;
  private final IntUnaryOperator slotOwners;
  private final ObjLongConsumer<Operation> resumer;
  private final Clock clock;
  private final ScheduledExecutorService eventLoop;

  /** The replica's refusal of a write can arrive after a later write was queued. */
  private final PriorityQueue<Operation> writes =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.sequence));

  /** Empty exactly while no check is scheduled. */
  private final BitSet queuedSlots = new BitSet();

  /** By slot, the writes that the replica has not answered yet. */
  private final int[] submittedCounts = new int[Slots.SLOT_COUNT];

  /** By slot, the ordered writes that wait until its count is zero. */
  private final Map<Integer, List<Operation>> blockedWrites = new HashMap<>();

  private final Map<ConnectionSlot, ForwardedWrites> forwardedWrites = new HashMap<>();

  /** Those with waiting writes. */
  private final Set<ForwardedWrites> awaitedForwards = new LinkedHashSet<>();

  private long lastExpiryNanos;

  HandoffQueue(
      int shardIndex,
      Runnable pipelineStarter,
      IntPredicate isInHandoff,
      IntUnaryOperator slotOwners,
      ObjLongConsumer<Operation> resumer,
      Clock clock,
      ScheduledExecutorService eventLoop) {
    this.clock = clock;
    this.lastExpiryNanos = clock.getMonotonicNanos();
    this.pipelineStarter = pipelineStarter;
    this.isInHandoff = isInHandoff;
    this.slotOwners = slotOwners;
    this.shardIndex = shardIndex;
    this.resumer = resumer;
    this.eventLoop = eventLoop;
  }

  /** Returns false if {@code write}, which the replica may have {@code refused}, need not wait. */
  boolean tryDeferWrite(Operation write, boolean refused) {
    if (!queuedSlots.get(write.slot)
        && !isInHandoff.test(write.slot)
        && !isBlocked(write, /* refused= */ false)
        && findAwaitedForwards(write) == null) {
      return false;
    }
    if (queuedSlots.isEmpty()) {
      eventLoop.execute(this::checkWrites);
    }
    queuedSlots.set(write.slot);
    if (isBlocked(write, refused)) {
      blockWrite(write);
    } else {
      writes.add(write);
    }
    return true;
  }

  /** Counts {@code write} until {@link #recordOutcome}. */
  void recordSubmission(Operation write) {
    submittedCounts[write.slot]++;
  }

  /** Takes the replica's answers, in the order in which it gave them. */
  void recordOutcome(Operation write, boolean mayHaveVersion) {
    int submittedCount = --submittedCounts[write.slot];
    List<Operation> blocked = blockedWrites.isEmpty() ? null : blockedWrites.get(write.slot);
    if (blocked == null) {
      return;
    }
    List<Operation> supersededWrites =
        mayHaveVersion
            ? removeWrites(
                blocked,
                other -> other.sequence < write.sequence && Arrays.equals(other.key, write.key))
            : List.of();
    if (submittedCount == 0) {
      blockedWrites.remove(write.slot);
      writes.addAll(blocked);
    }
    rejectWrites(
        supersededWrites, "the replica refused the write, and took a later one of its key");
  }

  /** Counts {@code write} at {@code targetShardIndex} until the returned action runs. */
  Runnable recordForwarding(Operation write, int targetShardIndex) {
    ConnectionSlot key = new ConnectionSlot(write);
    ForwardedWrites forwarded = forwardedWrites.computeIfAbsent(key, _ -> new ForwardedWrites());
    forwarded.shardIndex = targetShardIndex;
    forwarded.count++;
    return () -> {
      if (--forwarded.count == 0) {
        forwardedWrites.remove(key);
        awaitedForwards.remove(forwarded);
        writes.addAll(forwarded.waitingWrites);
      }
    };
  }

  private @Nullable ForwardedWrites findAwaitedForwards(Operation write) {
    ForwardedWrites forwarded =
        forwardedWrites.isEmpty() ? null : forwardedWrites.get(new ConnectionSlot(write));
    return forwarded != null
            && (forwarded.shardIndex != slotOwners.applyAsInt(write.slot)
                || awaitedForwards.contains(forwarded))
        ? forwarded
        : null;
  }

  /** Unordered writes wait behind blocked ones, or the slot's count might never reach zero. */
  private boolean isBlocked(Operation write, boolean refused) {
    return submittedCounts[write.slot] > 0
        && ((write.isOrdered() && (refused || slotOwners.applyAsInt(write.slot) != shardIndex))
            || (!blockedWrites.isEmpty() && blockedWrites.containsKey(write.slot)));
  }

  private void blockWrite(Operation write) {
    blockedWrites.computeIfAbsent(write.slot, _ -> new ArrayList<>()).add(write);
  }

  private void checkWrites() {
    pipelineStarter.run();
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastExpiryNanos >= EXPIRY_INTERVAL_NANOS) {
      lastExpiryNanos = nowNanos;
      rejectLateWrites(nowNanos);
    }
    for (int count = 0; count < MAX_RESUMED_COUNT && canResumeWrite(); count++) {
      Operation write = writes.remove();
      ForwardedWrites forwarded = findAwaitedForwards(write);
      if (forwarded != null) {
        forwarded.waitingWrites.add(write);
        awaitedForwards.add(forwarded);
      } else if (isBlocked(write, /* refused= */ false)) {
        blockWrite(write);
      } else {
        resumer.accept(write, nowNanos);
      }
    }
    if (writes.isEmpty() && blockedWrites.isEmpty() && awaitedForwards.isEmpty()) {
      queuedSlots.clear();
    } else if (canResumeWrite()) {
      eventLoop.execute(this::checkWrites);
    } else {
      var _ = eventLoop.schedule(this::checkWrites, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** A shard has one move at a time, so the first write stands for all. */
  private boolean canResumeWrite() {
    return !writes.isEmpty() && !isInHandoff.test(writes.element().slot);
  }

  /**
   * Rejects early, so that the client gets {@code UNAVAILABLE} before it must report {@code
   * UNKNOWN}.
   */
  private void rejectLateWrites(long nowNanos) {
    Predicate<Operation> isLate =
        write -> write.deadlineNanos - nowNanos < 2 * EXPIRY_INTERVAL_NANOS;
    List<Operation> lateWrites = new ArrayList<>(removeWrites(writes, isLate));
    blockedWrites.values().forEach(blocked -> lateWrites.addAll(removeWrites(blocked, isLate)));
    awaitedForwards.forEach(
        forwarded -> lateWrites.addAll(removeWrites(forwarded.waitingWrites, isLate)));
    rejectWrites(lateWrites, "the slot's handoff outlasted the deadline");
  }

  private static List<Operation> removeWrites(
      Collection<Operation> source, Predicate<Operation> filter) {
    List<Operation> removedWrites = source.stream().filter(filter).toList();
    source.removeIf(filter);
    return removedWrites;
  }

  private static void rejectWrites(List<Operation> rejectedWrites, String detail) {
    for (Operation write : rejectedWrites) {
      write.completeOperation(Outcome.createFailure(ErrorCode.UNAVAILABLE, detail));
    }
  }
}
