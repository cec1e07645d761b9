package dev.currant.core.purge;

import dev.currant.core.spi.Generation;
import dev.currant.core.spi.LogBatch;
import dev.currant.core.spi.PurgeState;
import dev.currant.protocol.Versions;

/**
 * A member's {@link PurgeState}, in memory and on disk. A new bound behaves like a write of every
 * key without a value: it is pending until W disks hold it, and reads of those keys wait for it.
 * Owned by the replica thread, except where noted.
 */
public final class PurgeBound {

  private PurgeState state;
  private PurgeState durableState;
  private long durableVisibleThrough;
  private volatile long knownBound;
  private volatile long committedBound;
  private volatile Generation generation = Generation.NONE;

  private long sealedCandidate;
  private Runnable lossListener = () -> {};

  /** Whether this voter has introduced an entry up to {@link #sealedCandidate} since the seal. */
  private boolean sealBroken;

  private long lastBackfillStamp;

  public PurgeBound(PurgeState recoveredState) {
    this.state = recoveredState;
    this.durableState = recoveredState;
    setState(recoveredState);
  }

  public PurgeState getState() {
    return state;
  }

  public void setState(PurgeState newState) {
    state = newState;
    knownBound = state.bound();

    if (state.boundCommitted()) {
      committedBound = state.bound();
    }
    int previousSequence = getLossSequence();
    generation = state.generation();
    if (getLossSequence() != previousSequence) {
      lossListener.run();
    }
  }

  /** {@code listener} runs at each new loss record, before any vote that follows it counts. */
  public void setLossListener(Runnable listener) {
    lossListener = listener;
  }

  /** Returns the highest bound, which may be pending. Thread-safe. */
  public long getKnownBound() {
    return knownBound;
  }

  /** Thread-safe. */
  public long getCommittedBound() {
    return committedBound;
  }

  /** Thread-safe. */
  public int getLossSequence() {
    return generation.loss().sequence();
  }

  /** Thread-safe. */
  public Generation getGeneration() {
    return generation;
  }

  /** Thread-safe. */
  public boolean isPending() {
    return committedBound < knownBound;
  }

  /** Returns whether an entry must be ignored, since a tombstone above it may be gone. */
  public boolean coversVersion(long version) {
    return version <= state.bound();
  }

  public PurgeState getDurableState() {
    return durableState;
  }

  public long getDurableVisibleThrough() {
    return durableVisibleThrough;
  }

  public void recordDurableBatch(LogBatch batch) {
    durableState = batch.purgeState();
    durableVisibleThrough = batch.visibleThrough();
  }

  public void sealCandidate(long candidate) {
    if (candidate > sealedCandidate) {
      sealedCandidate = candidate;
      sealBroken = false;
    }
  }

  public boolean isSealed(long candidate) {
    return sealedCandidate == candidate && !sealBroken;
  }

  /** Returns whether this voter may take an old entry that no other voter may know. */
  public boolean tryIntroduceEntry(long version) {
    if (version <= state.sealedClock()) {
      return false;
    }
    sealBroken |= version <= sealedCandidate;
    observeVersion(version);
    return true;
  }

  public void observeVersion(long version) {
    if (Versions.isBackfill(version)) {
      lastBackfillStamp = Math.max(lastBackfillStamp, Versions.getStamp(version));
    }
  }

  public long getLastBackfillStamp() {
    return lastBackfillStamp;
  }
}
