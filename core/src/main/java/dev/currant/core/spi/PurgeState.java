package dev.currant.core.spi;

import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.nio.ByteBuffer;

/**
 * What a member knows about its shard's purges. Every packet and every log batch carries it, and no
 * component decreases. See journal/tombstone-purge.md.
 *
 * @param sealedClock no further entry with a version up to this is introduced, which includes every
 *     backfill
 * @param voterClock every voter has had a durable {@code visibleThrough} of at least this
 * @param readerClock every entry up to {@code sealedClock} was committed by this clock
 * @param bound entries up to this version are ignored; at most {@code sealedClock}
 * @param boundCommitted whether {@code bound} is on W disks, so that reads report it and the
 *     tombstones up to it may be removed
 * @param loss like a purge, it makes some disks outdated
 * @param proposal the candidate for the next {@code loss}
 * @param readReplicaEpoch raised when a read replica knows a {@code loss} that a write quorum
 *     lacks. Between a voter and a read replica, the state with the lower epoch is ignored.
 */
public record PurgeState(
    long sealedClock,
    long voterClock,
    long readerClock,
    long bound,
    boolean boundCommitted,
    LossRecord loss,
    LossProposal proposal,
    int readReplicaEpoch) {
  public static final PurgeState NONE = new PurgeState(0, 0, 0, 0, true);

  /** The size without {@link #loss}, as data directories of format 1 store it. */
  public static final int SHORT_ENCODED_BYTES = 4 * Long.BYTES + 1;

  /** The largest {@link #getEncodedBytes}. */
  public static final int ENCODED_BYTES =
      SHORT_ENCODED_BYTES + LossRecord.ENCODED_BYTES + LossProposal.ENCODED_BYTES + Integer.BYTES;

  private static final int BOUND_COMMITTED = 1;
  private static final int HAS_PROPOSAL = 2;
  private static final int HAS_READ_REPLICA_EPOCH = 4;
  private static final int MAX_TOTAL_LOSS_SEQUENCE = 2_000_000_000;

  public PurgeState(
      long sealedClock, long voterClock, long readerClock, long bound, boolean boundCommitted) {
    this(
        sealedClock,
        voterClock,
        readerClock,
        bound,
        boundCommitted,
        LossRecord.NONE,
        LossProposal.NONE,
        /* readReplicaEpoch= */ 0);
  }

  public Generation getGeneration() {
    return new Generation(Generation.UPGRADED_IDENTITY, loss);
  }

  public PurgeState mergeState(PurgeState other) {
    long highestBound = Math.max(bound, other.bound);
    LossProposal mergedProposal = proposal.mergeProposal(other.proposal);
    LossRecord mergedLoss = loss.mergeRecord(other.loss);
    return new PurgeState(
        Math.max(sealedClock, other.sealedClock),
        Math.max(voterClock, other.voterClock),
        Math.max(readerClock, other.readerClock),
        highestBound,
        (bound == highestBound && boundCommitted)
            || (other.bound == highestBound && other.boundCommitted),
        mergedProposal.isOpen() ? mergedLoss : mergedLoss.mergeRecord(mergedProposal.record()),
        mergedProposal,
        Math.max(readReplicaEpoch, other.readReplicaEpoch));
  }

  public PurgeState replaceBound(long newBound, boolean committed) {
    return new PurgeState(
        sealedClock,
        voterClock,
        readerClock,
        newBound,
        committed,
        loss,
        proposal,
        readReplicaEpoch);
  }

  public PurgeState replaceLoss(LossRecord newLoss) {
    return new PurgeState(
        sealedClock,
        voterClock,
        readerClock,
        bound,
        boundCommitted,
        newLoss,
        proposal,
        readReplicaEpoch);
  }

  public int getNextLossSequence() {
    return Math.max(loss.sequence(), proposal.withdrawnSequence()) + 1;
  }

  /**
   * Adds a record that excludes no voter, and so needs no agreement. The voters may have lost
   * earlier records that a read replica knows, so its sequence counts the seconds up to {@code
   * cutoffClock}.
   */
  public PurgeState addReadReplicaLoss(long keptClock, long cutoffClock) {
    long elapsedSeconds = (cutoffClock - Versions.FIRST_LIVE_VERSION) / Times.SECOND;
    int sequence =
        Math.max(getNextLossSequence(), Math.clamp(elapsedSeconds, 0, MAX_TOTAL_LOSS_SEQUENCE));
    return replaceLoss(new LossRecord(sequence, /* unaskedVoterMask= */ 0, keptClock, cutoffClock));
  }

  /** Adds the record of a shard whose voters are all empty. */
  public PurgeState addTotalLoss(long cutoffClock) {
    return addReadReplicaLoss(/* keptClock= */ 0, cutoffClock);
  }

  public PurgeState replaceProposal(LossProposal newProposal) {
    return new PurgeState(
        sealedClock,
        voterClock,
        readerClock,
        bound,
        boundCommitted,
        loss,
        newProposal,
        readReplicaEpoch);
  }

  public PurgeState replaceReadReplicaEpoch(int newEpoch) {
    return new PurgeState(
        sealedClock, voterClock, readerClock, bound, boundCommitted, loss, proposal, newEpoch);
  }

  /**
   * Returns whether a donor's rows may be merged with the local ones. An older copy can hold rows
   * whose tombstones are gone here, and a newer one can lack tombstones that are needed here.
   *
   * @param donorVisibleThrough noted before the rows were read
   * @param donorBound noted after the rows were read
   */
  public boolean acceptsRowsOf(long donorVisibleThrough, long donorBound) {
    return donorVisibleThrough >= readerClock && donorBound <= sealedClock;
  }

  public int getEncodedBytes() {
    return ENCODED_BYTES
        - (hasProposal() ? 0 : LossProposal.ENCODED_BYTES)
        - (readReplicaEpoch != 0 ? 0 : Integer.BYTES);
  }

  public ByteBuffer encodeTo(ByteBuffer buffer) {
    buffer.putLong(sealedClock).putLong(voterClock).putLong(readerClock).putLong(bound);
    int flags = (boundCommitted ? BOUND_COMMITTED : 0) | (hasProposal() ? HAS_PROPOSAL : 0);
    flags |= readReplicaEpoch != 0 ? HAS_READ_REPLICA_EPOCH : 0;
    loss.encodeTo(buffer.put((byte) flags));
    if (hasProposal()) {
      proposal.encodeTo(buffer);
    }
    return readReplicaEpoch != 0 ? buffer.putInt(readReplicaEpoch) : buffer;
  }

  public static PurgeState decodeFrom(ByteBuffer buffer) {
    long sealedClock = buffer.getLong();
    long voterClock = buffer.getLong();
    long readerClock = buffer.getLong();
    long bound = buffer.getLong();
    int flags = buffer.get();
    return new PurgeState(
        sealedClock,
        voterClock,
        readerClock,
        bound,
        (flags & BOUND_COMMITTED) != 0,
        buffer.hasRemaining() ? LossRecord.decodeFrom(buffer) : LossRecord.NONE,
        (flags & HAS_PROPOSAL) != 0 ? LossProposal.decodeFrom(buffer) : LossProposal.NONE,
        (flags & HAS_READ_REPLICA_EPOCH) != 0 ? buffer.getInt() : 0);
  }

  private boolean hasProposal() {
    return proposal.number() != 0;
  }
}
