package dev.currant.core.api;

import dev.currant.core.move.CompletedMoves;
import dev.currant.core.move.SlotAccess;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.EntryBatch;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.RowBatch;
import dev.currant.core.time.VoterWallClocks;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of one replica of a shard: a deterministic state machine, created by {@code
 * dev.currant.core.ReplicaNode}. One thread, the replica thread, owns it. Methods say when other
 * threads may call them.
 */
public interface Replica {
  /** Handles one datagram from a peer. Does not retain {@code packet}. */
  void receivePacket(byte[] packet, int length);

  /**
   * Submits the group commit, sends packets and runs timers. Call it after each group of packets or
   * executor tasks, and again no later than the returned monotonic time.
   */
  long poll();

  /**
   * Sets the member ids of the read replicas that this voter streams to; it drops the packets of
   * any other. Voters need not agree on them. Has no effect on a read replica.
   */
  void setReadReplicaIds(Set<Integer> memberIds);

  /**
   * Sets the move from or to this shard that has been chosen and is not complete, or null, and the
   * completed moves of the same topology.
   */
  void setActiveMove(@Nullable SlotMove move, CompletedMoves completedMoves);

  /** Changes {@link ReplicaConfig#answeringNodeCount} when shards are added or removed. */
  void setAnsweringNodeCount(int nodeCount);

  /** Receives what a member of another shard passed to its {@code MoveTransport}. Thread-safe. */
  void receiveMoveMessage(byte[] message);

  /** Returns a live view. A request for another slot gets {@code SLOT_NOT_SERVED}. Thread-safe. */
  SlotAccess getSlotAccess();

  /** Fails all requests in progress and moves to {@link ReplicaState#STOPPED}. */
  void stopReplica();

  /**
   * The operator's override: recovers with any W-1 peers that agree to exclude the other voters.
   *
   * @return false if it is refused, since fewer than W-1 peers are reachable, or neither they nor
   *     this voter have the shard's data
   */
  boolean forceRecovery();

  /**
   * Says, before the first poll, that the disk was empty or damaged and has not caught up since.
   */
  void markDiskLost();

  /**
   * Starts the shard empty under a new identity, if every voter is reachable and none has the
   * shard's data. Only voter 0 may be called, so that no two identities arise at once.
   *
   * @param wasErased whether the shard has had rows; its first generation then records their loss
   */
  ShardCreation createShard(boolean wasErased);

  /** See {@code RecoveredState.hasShardData}. */
  boolean hasShardData();

  /** Returns the generation of the local disk. Thread-safe. */
  Generation getGeneration();

  /** Returns the state, counters and per-peer figures, named as {@code INFO} shows them. */
  SequencedMap<String, String> describeStatus();

  /**
   * Logs and installs rows that a peer holds as committed, then runs {@code onAccepted}.
   *
   * @param donorVisibleThrough noted before the rows were read
   */
  void repairRows(List<Entry> rows, long donorClock, long donorVisibleThrough, Runnable onAccepted);

  /** Thread-safe. */
  ReplicaState getState();

  /**
   * Returns whether the replica is still applying what it missed in a pause, for at most two
   * seconds, or its streams lag by over half a second. It answers by quorum meanwhile, so clients
   * do better to stay away. Thread-safe.
   */
  boolean isResuming();

  /**
   * Returns whether a peer would coordinate writes better, because of this voter's slow disk or
   * stalled outgoing streams. Thread-safe.
   */
  boolean hasSlowWrites();

  /**
   * Returns whether fewer than N-W voting peers were heard recently, or the streams to those that
   * were heard are stalled. Thread-safe.
   */
  boolean isIsolated();

  /**
   * Returns whether the packets to a member meet a lasting queue, or it reports one. Bulk transfers
   * should then slow down. Thread-safe.
   */
  boolean hasCongestedLink();

  /**
   * Reports that the node's forwarded requests meet a queue, so that a donor slows its transfer
   * down for {@code durationNanos}. Thread-safe.
   */
  void reportForwardingQueue(long durationNanos);

  /**
   * Returns whether every write needs this voter, it reaches too few others, and it knows of no
   * update in progress, so that no deadline that has passed can be extended. Thread-safe.
   */
  boolean isRenewalImpossible();

  /**
   * Returns whether a slow flush is in progress or has just ended, or loads are queued.
   * Thread-safe.
   */
  boolean isDiskSlow();

  /**
   * Returns whether more ordinary writes in progress would add no goodput. The caller should then
   * refuse those of its busiest clients, which leaves the rest to the others. Thread-safe.
   */
  boolean isOverloadedByWrites();

  /** Returns whether updates have waited for longer than a burst explains. Thread-safe. */
  boolean isOverloadedByUpdates();

  /** Returns how long a new update would wait before it is sent to the sequencer. Thread-safe. */
  long predictUpdateWaitNanos();

  /**
   * Returns the clock for a reply's session token. Thread-safe. Call it after the request's rows
   * were read or its write was acknowledged.
   */
  long getSessionClock();

  /**
   * Returns whether the replica does not serve, but answers the reads of keys that accept an
   * unproven row, since it has restarted during a cut with all of its rows. Thread-safe.
   */
  boolean answersBeforeServing();

  /**
   * Returns the clock of a durable log batch by which every entry that is visible now is logged as
   * committed. Callers share the future, which a stopped replica never completes. Thread-safe.
   */
  CompletableFuture<Long> flushVisibleRows();

  /**
   * Returns the clock from which senders compute {@link RequestOptions#beforeClock}. Thread-safe.
   */
  long getShardClock();

  /** Returns the time by which keys expire: that of a majority of the voters. Thread-safe. */
  long getUnixMillis();

  /** Returns how far {@link #getShardClock} is ahead of {@link #getUnixMillis}. Thread-safe. */
  long getShardLeadMillis();

  /** Returns how long ago the client sent {@code write}. Works in every state. Thread-safe. */
  long estimateWriteAgeNanos(VoterWallClocks.TimedWrite write);

  /** Returns whether {@link #estimateWriteAgeNanos} lacks all other voters' clocks. Thread-safe. */
  boolean lacksVoterWallClocks();

  /** Returns the highest purge bound that the replica knows, committed or not. Thread-safe. */
  long getPurgeBound();

  /** Returns the bound that a read reports for a key without a value. Thread-safe. */
  long getCommittedPurgeBound();

  /**
   * Returns the hybrid clock at which this replica began to vote. It is above every clock that its
   * donors had sent before, and a serving replica has made all entries through it visible.
   * Thread-safe.
   */
  long getVotingStartClock();

  /** Creates the reader of the thread behind {@code readerExecutor}. Thread-safe. */
  ReplicaReader createReader(Executor readerExecutor);

  /**
   * As the other overload. The reader's own timer ends its waits, even while the replica thread is
   * busy.
   */
  ReplicaReader createReader(Executor readerExecutor, ReaderTimer readerTimer);

  /**
   * Coordinates a write, or a delete if {@code value} is null. Thread-safe. Writes submitted by one
   * thread with equal options get increasing versions. The callback gets the version on the replica
   * thread, or a failure on any thread: {@code BUSY}, {@code UNAVAILABLE} or {@code UNKNOWN}.
   */
  void submitWrite(
      byte[] key, byte @Nullable [] value, RequestOptions options, RequestCallback<Long> callback);

  /**
   * As {@link #submitWrite} for bulk rows that share one vote and one outcome. Batches have no
   * order among each other. The callback gets the argument of {@link EntryBatch#computeRowVersion}.
   */
  void submitBatch(RowBatch rows, RequestOptions options, RequestCallback<Long> callback);

  /**
   * Applies {@code updates} to {@code key} in order, atomically and at most once. Thread-safe. The
   * callback gets one reply each, or a failure as for {@link #submitWrite}; only after {@code
   * UNKNOWN} can they have applied. Groups have no order among each other or with writes. An empty
   * group rewrites the key's row, or deletes it if its deadline has passed.
   */
  void submitUpdates(
      byte[] key,
      List<Update> updates,
      RequestOptions options,
      RequestCallback<List<UpdateReply>> callback);

  /**
   * Returns a thread-safe test of whether the reservations that this voter now holds for {@code
   * keys} have ended. The results of their updates are then visible. Replica thread only.
   */
  BooleanSupplier watchReservations(List<byte[]> keys);

  /** Receives what a peer passed to its {@code RowBatchTransport}. Thread-safe. */
  void stageBatch(long stagingId, RowBatch rows);
}
