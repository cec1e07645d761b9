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
 * @param generation like a purge, a new one makes some disks outdated
 * @param proposal the candidate for the generation's next loss record
 */
public record PurgeState(
    long sealedClock,
    long voterClock,
    long readerClock,
    long bound,
    boolean boundCommitted,
    Generation generation,
    LossProposal proposal) {

  public static final PurgeState NONE = new PurgeState(0, 0, 0, 0, true);

  /** The size without {@link #generation}, as data directories of format 1 store it. */
  public static final int SHORT_ENCODED_BYTES = 4 * Long.BYTES + 1;

  /** The largest {@link #getEncodedBytes}. */
  public static final int ENCODED_BYTES =
      SHORT_ENCODED_BYTES + Generation.ENCODED_BYTES + LossProposal.ENCODED_BYTES;

  private static final int BOUND_COMMITTED = 1;
  private static final int HAS_PROPOSAL = 2;

  /** Data format 2 used the bit 4 for a trailing field, which is now ignored. */
  private static final int HAS_IDENTITY = 8;

  private static final int MAX_TOTAL_LOSS_SEQUENCE = 2_000_000_000;

  public PurgeState(
      long sealedClock, long voterClock, long readerClock, long bound, boolean boundCommitted) {
    this(
        sealedClock,
        voterClock,
        readerClock,
        bound,
        boundCommitted,
        Generation.NONE,
        LossProposal.NONE);
  }

  public LossRecord loss() {
    return generation.loss();
  }

  /** Returns whether the shard has had neither a purge nor a loss record or its proposal. */
  public boolean hasIdentityOnly() {
    return sealedClock == 0 && loss().sequence() == 0 && !hasProposal();
  }

  /** The states must have one identity, unless either has none. */
  public PurgeState mergeState(PurgeState other) {
    long identity = Math.max(generation.identity(), other.generation.identity());
    if (generation.hasIdentity()
        && other.generation.hasIdentity()
        && generation.identity() != other.generation.identity()) {
      throw new IllegalArgumentException(
          "cannot merge the generations %s and %s"
              .formatted(generation.formatText(), other.generation.formatText()));
    }
    long highestBound = Math.max(bound, other.bound);
    LossProposal mergedProposal = proposal.mergeProposal(other.proposal);
    LossRecord mergedLoss = loss().mergeRecord(other.loss());
    return new PurgeState(
        Math.max(sealedClock, other.sealedClock),
        Math.max(voterClock, other.voterClock),
        Math.max(readerClock, other.readerClock),
        highestBound,
        (bound == highestBound && boundCommitted)
            || (other.bound == highestBound && other.boundCommitted),
        new Generation(
            identity,
            mergedProposal.isOpen() ? mergedLoss : mergedLoss.mergeRecord(mergedProposal.record())),
        mergedProposal);
  }

  public PurgeState replaceBound(long newBound, boolean committed) {
    return new PurgeState(
        sealedClock, voterClock, readerClock, newBound, committed, generation, proposal);
  }

  public PurgeState replaceGeneration(Generation newGeneration) {
    return new PurgeState(
        sealedClock, voterClock, readerClock, bound, boundCommitted, newGeneration, proposal);
  }

  public PurgeState replaceLoss(LossRecord newLoss) {
    return replaceGeneration(new Generation(generation.identity(), newLoss));
  }

  public PurgeState replaceIdentity(long newIdentity) {
    return replaceGeneration(new Generation(newIdentity, loss()));
  }

  public int getNextLossSequence() {
    return Math.max(loss().sequence(), proposal.withdrawnSequence()) + 1;
  }

  /**
   * Adds a record that excludes no voter, and so needs no agreement. The voters may have lost
   * earlier records that a move knows, so its sequence counts the seconds up to {@code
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
        sealedClock, voterClock, readerClock, bound, boundCommitted, generation, newProposal);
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
    return ENCODED_BYTES - (hasProposal() ? 0 : LossProposal.ENCODED_BYTES);
  }

  public ByteBuffer encodeTo(ByteBuffer buffer) {
    buffer.putLong(sealedClock).putLong(voterClock).putLong(readerClock).putLong(bound);
    int flags = (boundCommitted ? BOUND_COMMITTED : 0) | (hasProposal() ? HAS_PROPOSAL : 0);
    generation.encodeTo(buffer.put((byte) (flags | HAS_IDENTITY)));
    return hasProposal() ? proposal.encodeTo(buffer) : buffer;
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
        (flags & HAS_IDENTITY) != 0 ? Generation.decodeFrom(buffer) : decodeEarlierFormat(buffer),
        (flags & HAS_PROPOSAL) != 0 ? LossProposal.decodeFrom(buffer) : LossProposal.NONE);
  }

  /** Data format 2 has no identity, and format 1 no loss record either. */
  private static Generation decodeEarlierFormat(ByteBuffer buffer) {
    return new Generation(
        Generation.NO_IDENTITY,
        buffer.hasRemaining() ? LossRecord.decodeFrom(buffer) : LossRecord.NONE);
  }

  private boolean hasProposal() {
    return proposal.number() != 0;
  }
}
