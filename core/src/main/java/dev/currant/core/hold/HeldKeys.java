package dev.currant.core.hold;

import static dev.currant.core.time.Times.MILLISECOND;
import static dev.currant.core.time.Times.SECOND;

import dev.currant.core.api.AckHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.time.Times;
import dev.currant.core.wire.HoldRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Under {@code ack_hold=adaptive}, the keys that this replica asks its peers to hold. A key is
 * relied on once the peers' watermarks confirm the request, and released after it was not read for
 * one to two sweeps. Owned by the replica thread, except where noted.
 */
public final class HeldKeys {
  private static final VarHandle STATE = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final byte NOT_HELD = 0;
  private static final byte QUEUED = 1;
  private static final byte REQUESTED = 2;
  private static final byte HELD_IDLE = 3;
  private static final byte HELD_IN_USE = 4;

  private static final long UPDATE_INTERVAL_NANOS = 10 * MILLISECOND;
  private static final long SWEEP_NANOS = 20 * SECOND;
  private static final int SWEPT_BUCKETS_PER_UPDATE =
      (int) (HoldRecord.BUCKET_COUNT * UPDATE_INTERVAL_NANOS / SWEEP_NANOS);
  private static final int MAX_UNCONFIRMED_RECORDS = 1_024;

  /** Pages double the share of slow requests, which must stay well under 1%. */
  private static final double MAX_REFUSED_SHARE = 0.003;

  private static final double REFUSAL_MEMORY_NANOS = SECOND;
  private static final long MIN_WHOLE_SHARD_NANOS = 5 * SECOND;

  private final LocalReplica local;
  private final PeerSet peers;
  private final byte[] states;
  private final IntArrayList queuedBuckets = new IntArrayList();
  private final ArrayDeque<HoldRecord> unconfirmedRecords = new ArrayDeque<>();
  private long sequence;
  private long confirmedSequence;
  private int sweepIndex;
  private int heldBucketCount;
  private long lastUpdateNanos = Times.DISTANT_PAST;

  /** The sequence that asked for the whole shard, or 0 while it is not asked for. */
  private long wholeShardSequence;

  private long wholeShardUntilNanos = Times.DISTANT_FUTURE;
  private long lastReadCount;
  private long lastRefusedCount;
  private double excessRefusals;

  public HeldKeys(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
    this.states =
        new byte
            [local.config.ackHold() == AckHold.ADAPTIVE && !local.config.isReadReplica()
                ? HoldRecord.BUCKET_COUNT
                : 0];
  }

  /** Thread-safe. */
  public boolean isEnabled() {
    return states.length != 0;
  }

  /**
   * Returns whether the peers hold this bucket, and keeps it from being released. Thread-safe. Read
   * the gate snapshot after this call, since an older one may precede the request.
   */
  public boolean renewIfHeld(int bucket) {
    byte state = (byte) STATE.getVolatile(states, bucket);
    return state == HELD_IN_USE
        || (state == HELD_IDLE && STATE.compareAndSet(states, bucket, HELD_IDLE, HELD_IN_USE));
  }

  /** Thread-safe. */
  public void requestHold(int bucket) {
    if (STATE.compareAndSet(states, bucket, NOT_HELD, QUEUED)) {
      local.executeUnlessStopped(() -> queuedBuckets.add(bucket));
    }
  }

  public int getHeldBucketCount() {
    return heldBucketCount;
  }

  public long getConfirmedSequence() {
    return confirmedSequence;
  }

  /** Returns whether watermarks that confirm {@code knownSequence} cover every key. */
  public boolean isWholeShardHeld(long knownSequence) {
    return wholeShardSequence != 0 && wholeShardSequence <= knownSequence;
  }

  public boolean isUpdateDue(long nowNanos) {
    return isEnabled()
        && local.isVoting()
        && nowNanos - lastUpdateNanos >= UPDATE_INTERVAL_NANOS
        && unconfirmedRecords.size() < MAX_UNCONFIRMED_RECORDS;
  }

  /**
   * Sends the changes since the last update. The gate must publish before they leave.
   *
   * @param refusedCount how many of {@code readCount} reads the estimator refused, or would have
   *     refused if their key had no hold
   * @param surging whether writes surge. The peers then hold every key unasked; the request
   *     outlasts that, while the estimator learns the gap again.
   */
  public void updateRequests(long readCount, long refusedCount, boolean surging, long nowNanos) {
    boolean wholeShard = needsWholeShard(readCount, refusedCount, surging, nowNanos);
    lastUpdateNanos = nowNanos;
    IntList changes = releaseIdleBuckets();
    while (!queuedBuckets.isEmpty() && changes.size() < HoldRecord.MAX_CHANGE_COUNT) {
      int bucket = queuedBuckets.popInt();
      STATE.setVolatile(states, bucket, REQUESTED);
      changes.add(bucket);
      heldBucketCount++;
    }
    if (changes.isEmpty() && wholeShard == (wholeShardSequence != 0)) {
      return;
    }
    HoldRecord record = new HoldRecord(++sequence, wholeShard, changes);
    if (!wholeShard || wholeShardSequence == 0) {
      wholeShardSequence = wholeShard ? sequence : 0;
    }
    unconfirmedRecords.add(record);
    peers.forEach(peer -> peer.appendRecord(record));
  }

  /** Starts to rely on the requests up to {@code newSequence}, after the gate has published. */
  public void confirmRequests(long newSequence) {
    confirmedSequence = newSequence;
    while (!unconfirmedRecords.isEmpty()
        && unconfirmedRecords.element().sequence() <= newSequence) {
      for (int change : unconfirmedRecords.remove().changes().toIntArray()) {
        if (change >= 0) {
          STATE.setVolatile(states, change, HELD_IN_USE);
        }
      }
    }
  }

  /** Returns the records that give a new stream the whole set. */
  public List<HoldRecord> describeRequests() {
    List<HoldRecord> records = new ArrayList<>();
    IntList buckets = new IntArrayList();
    for (int bucket = 0; heldBucketCount > 0 && bucket < states.length; bucket++) {
      if (states[bucket] >= REQUESTED) {
        buckets.add(bucket);
      }
      if (buckets.size() == HoldRecord.MAX_CHANGE_COUNT) {
        records.add(new HoldRecord(0, false, buckets));
        buckets = new IntArrayList();
      }
    }
    if (sequence != 0) {
      records.add(new HoldRecord(sequence, wholeShardSequence != 0, buckets));
    }
    return records;
  }

  /** Missing or bad calibration refuses every read, so the refused share covers it too. */
  private boolean needsWholeShard(
      long readCount, long refusedCount, boolean surging, long nowNanos) {
    excessRefusals *= Math.exp((lastUpdateNanos - nowNanos) / REFUSAL_MEMORY_NANOS);
    excessRefusals +=
        (refusedCount - lastRefusedCount) - MAX_REFUSED_SHARE * (readCount - lastReadCount);
    lastReadCount = readCount;
    lastRefusedCount = refusedCount;
    boolean isFirstRequest = wholeShardUntilNanos == Times.DISTANT_FUTURE;
    if (readCount > 0 && (isFirstRequest || surging || excessRefusals >= 1)) {
      wholeShardUntilNanos = nowNanos + MIN_WHOLE_SHARD_NANOS;
    }
    return nowNanos < wholeShardUntilNanos;
  }

  private IntList releaseIdleBuckets() {
    IntList changes = new IntArrayList();
    for (int count = 0; count < SWEPT_BUCKETS_PER_UPDATE; count++) {
      sweepIndex = (sweepIndex + 1) % states.length;
      if (states[sweepIndex] == HELD_IN_USE) {
        STATE.setVolatile(states, sweepIndex, HELD_IDLE);
      } else if (states[sweepIndex] == HELD_IDLE
          && STATE.compareAndSet(states, sweepIndex, HELD_IDLE, NOT_HELD)) {
        changes.add(~sweepIndex);
        heldBucketCount--;
      }
    }
    return changes;
  }
}
