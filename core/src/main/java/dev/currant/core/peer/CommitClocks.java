package dev.currant.core.peer;

import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotView;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds an early session clock at which a read would already have returned a row. A token with that
 * clock orders a session as well as one with the current clock. It also lies before the start of a
 * cut, so every copy in an isolated region accepts it.
 *
 * <p>Written by the replica thread; imports and {@link #findCommitClock} may use others. See
 * journal/bug-509-confidence-zero-in-an-isolated-region.md.
 */
public final class CommitClocks implements SlotCopies.ImportListener {
  /** No earlier clock than the current one is known to cover the row. */
  public static final long CURRENT_CLOCK = Long.MAX_VALUE;

  private static final long CHECKPOINT_INTERVAL_NANOS = 16 * Times.MILLISECOND;

  /** Spans two seconds of installations, and so exceeds the age of the Java client's token. */
  private static final int MAX_CHECKPOINT_COUNT = 128;

  private static final Checkpoint[] NO_CHECKPOINTS = {};

  /** The state of the replica at the session clock {@code clock}. */
  private static final class Checkpoint {
    final long clock;
    final SlotView slotView;
    final long purgeBound;

    /** The lowest version that has been installed since. */
    volatile long lowestLaterVersion = Long.MAX_VALUE;

    Checkpoint(long clock, SlotView slotView, long purgeBound) {
      this.clock = clock;
      this.slotView = slotView;
      this.purgeBound = purgeBound;
    }
  }

  private final LocalReplica local;
  private final long isolationClock;

  /** Oldest first. Each one covers the rows that its predecessor covers. */
  private volatile Checkpoint[] checkpoints = NO_CHECKPOINTS;

  private boolean isImporting;
  private long lastCheckpointNanos = Times.DISTANT_PAST;

  /** Whether the disk has a {@link RecoveredState#isolationClock}. */
  private volatile boolean diskMarked;

  CommitClocks(LocalReplica local, long isolationClock) {
    this.local = local;
    this.diskMarked = isolationClock != 0;
    this.isolationClock = isolationClock;
  }

  /** Call this while the replica recovers. The start replaces the slot view, but changes no row. */
  public void restoreCheckpoint() {
    if (diskMarked && findLatestCommitClock() == CURRENT_CLOCK) {
      synchronized (this) {
        if (diskMarked) {
          addCheckpoint(isolationClock);
        }
      }
    }
  }

  public boolean isDiskMarked() {
    return diskMarked;
  }

  /** Stores {@code commitClock} if it still covers every row. All of them must be durable. */
  public synchronized void markDisk(long commitClock) {
    if (findLatestCommitClock() == commitClock) {
      diskMarked = true;
      local.environment.log().setIsolationClock(commitClock);
    }
  }

  /** Call this before any row, purge bound or slot can change. */
  public void unmarkDisk() {
    if (diskMarked) {
      synchronized (this) {
        local.environment.log().setIsolationClock(0);
        diskMarked = false;
      }
    }
  }

  /** Call this before the row is visible, since readers check it after they read a row. */
  public void recordInstallation(long version) {
    unmarkDisk();
    Checkpoint[] current = checkpoints;
    for (int index = current.length - 1;
        index >= 0 && version < current[index].lowestLaterVersion;
        index--) {
      current[index].lowestLaterVersion = version;
    }
  }

  /** Call this while the replica serves. An unchanged replica keeps its old checkpoints. */
  public void addCheckpointIfDue(long nowNanos) {
    if (nowNanos - lastCheckpointNanos >= CHECKPOINT_INTERVAL_NANOS
        && findLatestCommitClock() == CURRENT_CLOCK) {
      lastCheckpointNanos = nowNanos;
      addCheckpoint(local.getSessionClock());
    }
  }

  /** Returns a session clock that covers every row, or {@link #CURRENT_CLOCK}. */
  public long findLatestCommitClock() {
    return findCommitClock(Long.MAX_VALUE - 1, /* showsPurgeBound= */ true);
  }

  /** Returns a session clock that covers {@code row}, or {@link #CURRENT_CLOCK}. */
  public long findCommitClock(Row row) {
    return findCommitClock(row.version, row.valueLength == Row.NO_VALUE);
  }

  @Override
  public synchronized void beginImport(BitSet slots) {
    unmarkDisk();
    isImporting = true;
    checkpoints = NO_CHECKPOINTS;
  }

  @Override
  public synchronized void endImport() {
    isImporting = false;
  }

  private synchronized void addCheckpoint(long clock) {
    if (!isImporting) {
      int firstIndex = Math.max(0, checkpoints.length + 1 - MAX_CHECKPOINT_COUNT);
      Checkpoint[] extended = Arrays.copyOfRange(checkpoints, firstIndex, checkpoints.length + 1);
      extended[extended.length - 1] =
          new Checkpoint(clock, local.slots.getView(), local.purgeBound.getCommittedBound());
      checkpoints = extended;
    }
  }

  /** A binary search that tries the oldest checkpoint first, which covers most rows. */
  private long findCommitClock(long version, boolean showsPurgeBound) {
    Checkpoint[] current = checkpoints;
    long clock = CURRENT_CLOCK;
    int lowIndex = 0;
    int endIndex = current.length;
    for (int index = 0; lowIndex < endIndex; index = (lowIndex + endIndex) >>> 1) {
      Checkpoint checkpoint = current[index];
      if (version < checkpoint.lowestLaterVersion
          && checkpoint.slotView.equals(local.slots.getView())
          && (!showsPurgeBound || checkpoint.purgeBound == local.purgeBound.getCommittedBound())) {
        clock = checkpoint.clock;
        endIndex = index;
      } else {
        lowIndex = index + 1;
      }
    }
    return clock;
  }
}
