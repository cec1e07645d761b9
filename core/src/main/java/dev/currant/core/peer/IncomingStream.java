package dev.currant.core.peer;

import dev.currant.core.stream.StreamReceiver;
import dev.currant.core.time.Times;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One stream from a peer, and how far it can be trusted. Its watermarks count only once this
 * replica holds the sender's whole state: the pending entries at the head of the stream, and the
 * rows that were visible when it started.
 */
public final class IncomingStream {
  private static final int MAX_STAGING_ID_COUNT = 8_192;

  public final StreamReceiver receiver;
  public final RequestedHolds requestedHolds = new RequestedHolds();

  private final Long2LongLinkedOpenHashMap stagedNanosById = new Long2LongLinkedOpenHashMap();
  private boolean broken;
  private @Nullable Watermark watermark;
  private long headReceivedNanos = Times.DISTANT_FUTURE;
  private long fetchEndNanos = Times.DISTANT_FUTURE;

  /** The last move that the sender had committed, as far as the stream is applied. */
  public int settledEpoch;

  IncomingStream(int streamId) {
    this.receiver = new StreamReceiver(streamId);
  }

  /** Returns the newest watermark whose records are applied, or null before the first. */
  public @Nullable Watermark getWatermark() {
    return watermark;
  }

  /** Returns null until the head of the stream is applied. */
  public @Nullable StreamIdentity getIdentity() {
    return watermark == null ? null : watermark.stream();
  }

  public long getHeadReceivedNanos() {
    return headReceivedNanos;
  }

  void setWatermark(Watermark watermark, long nowNanos) {
    this.watermark = watermark;
    headReceivedNanos = Math.min(headReceivedNanos, nowNanos);
  }

  /** Notes that the sender holds the rows of a batch. */
  public void recordStagedBatch(long stagingId, long nowNanos) {
    stagedNanosById.put(stagingId, nowNanos);
    if (stagedNanosById.size() > MAX_STAGING_ID_COUNT) {
      stagedNanosById.removeFirstLong();
    }
  }

  /** Returns when the sender said that it holds the rows of a batch, or the distant future. */
  public long getStagedNanos(long stagingId) {
    return stagedNanosById.getOrDefault(stagingId, Times.DISTANT_FUTURE);
  }

  /** Notes that a record could not be applied, so that no later watermark counts. */
  public void markBroken() {
    broken = true;
  }

  public boolean isBroken() {
    return broken;
  }

  public void markRowsFetched(long nowNanos) {
    fetchEndNanos = nowNanos;
  }

  public boolean hasFetchedRows() {
    return fetchEndNanos != Times.DISTANT_FUTURE;
  }

  /**
   * Rows that were committed by {@code visibleThrough} need no fetch, whichever peer sent them. A
   * fetch counts once the sender shows that it outlived it: otherwise a later incarnation, on an
   * empty disk, may have served it.
   */
  public boolean isSynchronized(long visibleThrough) {
    return watermark != null
        && (watermark.echoNanos() > fetchEndNanos
            || watermark.stream().startClock() <= visibleThrough);
  }
}
