package dev.currant.core.gate;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.core.replication.Replicator;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.time.TokenBucket;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.Section;
import dev.currant.protocol.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntConsumer;

/**
 * Asks the peers for their highest version of a key. A peer has answered once that version, or a
 * higher one, is visible here, so the result of a quorum read is simply the local row. Readers of a
 * key share a quorum read only while it is unsent. Owned by the replica thread.
 */
public final class QuorumReads {
  private static final long MIN_SEND_INTERVAL_NANOS = MILLISECOND / 2;

  /** Unbounded requests would starve the streams, which are the cheaper way to an answer. */
  private static final int MAX_SENT_READS = 2_048;

  /** Retries included. Each request also takes time on the replica thread of every peer. */
  private static final double MAX_REQUESTS_PER_SECOND = 15_000;

  /**
   * While too many peers' packets are delayed. The streams yield to a queue, so requests that did
   * not would replace them. See journal/bug-1900-stall-collapses-a-shard.md.
   */
  private static final double MAX_DELAYED_REQUESTS_PER_SECOND = 500;

  /** With this many keys unsent, further reads wait for the streams on their own threads. */
  private static final int MAX_UNSENT_READS = 256;

  /** What replies may add to the backlog of a disk that has stopped the streams. */
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private static final long MAX_STREAM_PAUSE_NANOS = 500 * MILLISECOND;

  /** {@code onAnswer} gets the mask of the peers that have answered, after each answer. */
  private record Listener(WaitingRead reader, IntConsumer onAnswer) {}

  private static final class QuorumRead {
    final byte[] key;
    final List<Listener> listeners = new ArrayList<>(1);
    long id;

    long reservedStamp;
    long knownVersion;
    int answeredPeerMask;
    int attemptCount;

    QuorumRead(byte[] key) {
      this.key = key;
    }

    /** A watermark reserves no key, so only the peers' answers can end such a read. */
    boolean yieldsToStreams() {
      return reservedStamp == 0;
    }

    /** Drops the readers that need no more answers, and returns whether any remain. */
    boolean retainWaitingReaders() {
      listeners.removeIf(listener -> !listener.reader().needsProof());
      return !listeners.isEmpty();
    }
  }

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final Replicator replicator;
  private final RowLookup rowLookup;
  private final SequencedMap<ByteBuffer, QuorumRead> unsentByKey = new LinkedHashMap<>();
  private final Long2ObjectOpenHashMap<QuorumRead> sentById = new Long2ObjectOpenHashMap<>();
  private final TokenBucket requestBudget = new TokenBucket(0.02);
  private final TokenBucket reservationBudget = new TokenBucket(0.02);
  private volatile boolean isSaturated;
  private long backlogBytes;
  private long lastId;
  private long lastSendNanos = Times.DISTANT_PAST;

  public QuorumReads(LocalReplica local, PeerSet peers, EntryTable table, Replicator replicator) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.replicator = replicator;
    this.rowLookup = RowLookup.createForQuorumReads(local, /* maxValueBytes= */ 0);
  }

  /** Follows a quorum read of {@code key} that starts after this call. */
  void joinQuorumRead(WaitingRead reader, byte[] key, IntConsumer onAnswer) {
    QuorumRead read = unsentByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new QuorumRead(key));
    read.reservedStamp = Math.max(read.reservedStamp, reader.reservedStamp);
    read.listeners.add(new Listener(reader, onAnswer));
    if (!read.yieldsToStreams() && !hasTimelyQuorum(local.getNowNanos())) {
      unsentByKey.putFirst(ByteBuffer.wrap(key), read);
    }
  }

  /** Returns whether a further quorum read would only queue. Thread-safe. */
  boolean isSaturated() {
    return isSaturated;
  }

  /** Sends the unsent reads if that is due, and returns when to call again. */
  public long sendDueRequests(long nowNanos) {
    isSaturated = unsentByKey.size() >= MAX_UNSENT_READS;
    if (unsentByKey.isEmpty()) {
      return Times.DISTANT_FUTURE;
    }
    if (nowNanos - lastSendNanos < MIN_SEND_INTERVAL_NANOS) {
      return lastSendNanos + MIN_SEND_INTERVAL_NANOS;
    }
    lastSendNanos = nowNanos;
    for (Iterator<QuorumRead> unsent = unsentByKey.values().iterator(); unsent.hasNext(); ) {
      QuorumRead read = unsent.next();
      if (read.retainWaitingReaders()
          && (sentById.size() >= MAX_SENT_READS || !trySpendRequest(read, nowNanos))) {
        break;
      }
      unsent.remove();
      read.id = ++lastId;
      sentById.put(read.id, read);
      attemptRead(read, true);
    }
    return Times.DISTANT_FUTURE;
  }

  public void receiveReply(Peer peer, PacketSection.QuorumReply reply, long nowNanos) {
    QuorumRead read = sentById.get(reply.id());
    EntryRecord record = reply.record();
    if (read == null) {
      return;
    }
    if (record.version() <= read.knownVersion || local.purgeBound.coversVersion(record.version())) {
      recordAnswer(read, peer.index);
      return;
    }
    // A peer that had missed a move may since have discarded this vote, although its stream is
    // current by now. A later attempt asks it again.
    if (record.voted()
        && reply.slotEpoch() < local.slots.getCommittedEpoch(Slots.computeSlot(read.key))) {
      return;
    }
    if (table.findEntry(record.version()) == null && !tryAdmitRecord(record, nowNanos)) {
      refuseReaders(read);
      return;
    }
    replicator.receiveRecord(peer, record, nowNanos);
    // A value too large for a reply arrives in the stream, and a later attempt finds it.
    InFlightEntry inFlight = table.findEntry(record.version());
    if (inFlight != null) {
      inFlight.awaitVisibility(
          () -> recordAnswer(read, peer.index), () -> !sentById.containsKey(read.id));
    } else if (read.attemptCount > 2 && record.payload() == null && !hasTrustedQuorum()) {
      // The value was lost with a stream, and only the catch-up will bring it.
      refuseReaders(read);
    }
  }

  private boolean hasTrustedQuorum() {
    return peers.countPeers(peer -> peer.getTrustedWatermark() != null)
        >= local.config.getRequiredPeerCount();
  }

  /** A new row waits in memory for the disk, and one too large for a reply for the stream too. */
  private boolean tryAdmitRecord(EntryRecord record, long nowNanos) {
    if (local.backlogStartNanos == Times.DISTANT_FUTURE) {
      backlogBytes = 0;
      return true;
    }
    Payload payload = record.payload();
    if (payload == null) {
      return nowNanos - local.backlogStartNanos < MAX_STREAM_PAUSE_NANOS;
    }
    backlogBytes += payload.getSizeBytes();
    return backlogBytes <= MAX_BACKLOG_BYTES;
  }

  /** The readers get {@code UNAVAILABLE}, and so go to another replica. */
  private void refuseReaders(QuorumRead read) {
    sentById.remove(read.id);
    for (Listener listener : read.listeners) {
      if (listener.reader().tryClaim()) {
        listener.reader().reportFailure(/* serving= */ false);
      }
    }
  }

  private void attemptRead(QuorumRead read, boolean budgeted) {
    long nowNanos = local.getNowNanos();
    if (!read.retainWaitingReaders()) {
      sentById.remove(read.id);
      return;
    }
    long roundTripNanos = peers.getQuorumRoundTripNanos();
    long retryNanos = (roundTripNanos + 3 * MILLISECOND) << Math.min(3, read.attemptCount++ / 2);
    local.timers.scheduleAction(nowNanos + retryNanos, () -> attemptRead(read, false));
    if (!budgeted && !trySpendRequest(read, nowNanos)) {
      return;
    }
    rowLookup.lookUpRow(
        read.key,
        row -> {
          read.knownVersion = Math.max(read.knownVersion, row.version);
          sendRequests(read);
        });
  }

  private boolean trySpendRequest(QuorumRead read, long nowNanos) {
    TokenBucket budget = read.yieldsToStreams() ? requestBudget : reservationBudget;
    boolean isLimited = read.yieldsToStreams() && !hasTimelyQuorum(nowNanos);
    budget.refillTokens(
        isLimited ? MAX_DELAYED_REQUESTS_PER_SECOND : MAX_REQUESTS_PER_SECOND, nowNanos);
    return budget.tryTakeTokens(1);
  }

  private boolean hasTimelyQuorum(long nowNanos) {
    return peers.countPeers(
            peer -> peer.isReachableVoter(nowNanos) && !peer.pacer.isDelayed(nowNanos))
        >= local.config.getRequiredPeerCount();
  }

  private void sendRequests(QuorumRead read) {
    long nowNanos = local.getNowNanos();
    // A timely peer may be unable to answer, so later attempts go to all.
    boolean skipsDelayedPeers = read.attemptCount <= 2 && hasTimelyQuorum(nowNanos);
    for (Peer peer : peers) {
      if ((read.answeredPeerMask & (1 << peer.index)) == 0
          && peer.isReachableVoter(nowNanos)
          && !(skipsDelayedPeers && peer.pacer.isDelayed(nowNanos))) {
        peer.writer
            .beginSection(
                Section.QUORUM_REQUEST, 3 * Long.BYTES + 2 * Integer.BYTES + read.key.length)
            .putLong(read.id)
            .putLong(read.knownVersion)
            .putLong(read.reservedStamp)
            .putInt(local.slots.getCommittedEpoch(Slots.computeSlot(read.key)))
            .putInt(read.key.length)
            .put(read.key);
      }
    }
  }

  private void recordAnswer(QuorumRead read, int peerIndex) {
    read.answeredPeerMask |= 1 << peerIndex;
    List.copyOf(read.listeners)
        .forEach(listener -> listener.onAnswer().accept(read.answeredPeerMask));
    if (!read.retainWaitingReaders()) {
      sentById.remove(read.id);
    }
  }
}
