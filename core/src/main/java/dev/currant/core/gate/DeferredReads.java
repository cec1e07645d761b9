package dev.currant.core.gate;

import dev.currant.core.peer.LocalReplica;
import java.util.ArrayDeque;

/**
 * Bounds how many of one reader's reads wait on the replica thread. An open gap makes every read
 * wait, and their cost there would keep that thread from closing it. The excess waits here, oldest
 * first, for a watermark or for room. Owned by the reader's thread. See journal/overload.md.
 */
final class DeferredReads {
  private static final int MAX_SUBMITTED_COUNT = 256;

  /** Keeps the scans of a long queue to a small share of the thread's time. */
  private static final long SCAN_INTERVAL_NANOS_PER_READ = 2_000;

  private final ReaderContext context;
  private final LocalReplica local;
  private final ArrayDeque<AsyncRead> reads = new ArrayDeque<>();
  private int submittedCount;
  private boolean timerScheduled;
  private long nextScanNanos;

  DeferredReads(ReaderContext context) {
    this.context = context;
    this.local = context.shared.local;
    this.nextScanNanos = local.getNowNanos();
  }

  /** Takes a read that waits for the horizon or for its session. */
  void addRead(AsyncRead read) {
    if (submittedCount < MAX_SUBMITTED_COUNT && reads.isEmpty()) {
      submitRead(read);
    } else {
      reads.add(read);
      scheduleTimer();
    }
  }

  private void submitRead(AsyncRead read) {
    submittedCount++;
    read.submitToReplica(
        () -> {
          submittedCount--;
          advanceQueue();
        });
  }

  private void advanceQueue() {
    if (reads.isEmpty()) {
      return;
    }
    long nowNanos = local.getNowNanos();
    for (int count = reads.size(); count > 0; count--) {
      AsyncRead read = reads.remove();
      if (!read.tryResume(nowNanos)) {
        if (submittedCount == MAX_SUBMITTED_COUNT) {
          reads.addFirst(read);
          return;
        }
        submitRead(read);
      }
    }
  }

  /** Finds the reads behind the head that need less than it does, or have an earlier deadline. */
  private void scanQueue(long nowNanos) {
    for (int count = reads.size(); count > 0; count--) {
      AsyncRead read = reads.remove();
      if (!read.tryResume(nowNanos)) {
        reads.add(read);
      }
    }
    nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS_PER_READ * reads.size();
  }

  /** A stopped replica runs no timer, but fails the submitted reads, which empties the queue. */
  private void scheduleTimer() {
    if (!timerScheduled) {
      timerScheduled = true;
      context.scheduleTask(local.config.heartbeatNanos(), this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    long nowNanos = local.getNowNanos();
    if (nowNanos >= nextScanNanos) {
      scanQueue(nowNanos);
    }
    advanceQueue();
    if (!reads.isEmpty()) {
      scheduleTimer();
    }
  }
}
