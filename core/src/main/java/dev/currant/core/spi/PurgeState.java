package dev.currant.core.spi;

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
 */
public record PurgeState(
    long sealedClock,
    long voterClock,
    long readerClock,
    long bound,
    boolean boundCommitted,
    LossRecord loss) {
  public static final PurgeState NONE = new PurgeState(0, 0, 0, 0, true);

  /** The size without {@link #loss}, as data directories of format 1 store it. */
  public static final int SHORT_ENCODED_BYTES = 4 * Long.BYTES + 1;

  public static final int ENCODED_BYTES = SHORT_ENCODED_BYTES + LossRecord.ENCODED_BYTES;

  public PurgeState(
      long sealedClock, long voterClock, long readerClock, long bound, boolean boundCommitted) {
    this(sealedClock, voterClock, readerClock, bound, boundCommitted, LossRecord.NONE);
  }

  public PurgeState mergeState(PurgeState other) {
    long highestBound = Math.max(bound, other.bound);
    return new PurgeState(
        Math.max(sealedClock, other.sealedClock),
        Math.max(voterClock, other.voterClock),
        Math.max(readerClock, other.readerClock),
        highestBound,
        (bound == highestBound && boundCommitted)
            || (other.bound == highestBound && other.boundCommitted),
        loss.mergeRecord(other.loss));
  }

  public PurgeState replaceBound(long newBound, boolean committed) {
    return new PurgeState(sealedClock, voterClock, readerClock, newBound, committed, loss);
  }

  public PurgeState replaceLoss(LossRecord newLoss) {
    return new PurgeState(sealedClock, voterClock, readerClock, bound, boundCommitted, newLoss);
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

  public ByteBuffer encodeTo(ByteBuffer buffer) {
    buffer.putLong(sealedClock).putLong(voterClock).putLong(readerClock);
    return loss.encodeTo(buffer.putLong(bound).put((byte) (boundCommitted ? 1 : 0)));
  }

  public static PurgeState decodeFrom(ByteBuffer buffer) {
    return new PurgeState(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.get() != 0,
        buffer.hasRemaining() ? LossRecord.decodeFrom(buffer) : LossRecord.NONE);
  }
}
