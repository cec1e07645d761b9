package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.time.TimerQueue;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests whose row or reply found no room. They are repeated one at a time, so that any
 * number of them delays no other request, and get {@code BUSY} after half of their time. Owned by
 * the replica thread.
 */
final class DeferredRequests {
  private static final long MIN_INTERVAL_NANOS = MILLISECOND;

  /** The repetitions take at most 5 MB/s of the stream to the sequencer. */
  private static final long INTERVAL_NANOS_PER_BYTE = 200;

  final SequencedSet<UpdateRequest> requests = new LinkedHashSet<>();

  private final TimerQueue timers;
  private long nextRepetitionNanos = Times.DISTANT_PAST;

  DeferredRequests(TimerQueue timers) {
    this.timers = timers;
  }

  void addRequest(UpdateRequest request, String reason, long nowNanos) {
    request.lastFailure = reason;
    // Only another attempt can turn the UNKNOWN of an earlier one into a definite outcome.
    long endNanos =
        request.mayHaveApplied() ? request.deadlineNanos : request.getHalfDeadlineNanos();
    if (nowNanos >= endNanos) {
      request.reportFailure(ErrorCode.BUSY, reason);
      return;
    }

    requests.add(request);
    if (request.deferralEndNanos != endNanos) {
      request.deferralEndNanos = endNanos;
      timers.scheduleTimeout(
          endNanos,
          nowNanos,
          request::hasOutcome,
          () -> {
            if (requests.remove(request)) {
              request.reportFailure(ErrorCode.BUSY, request.lastFailure);
            }
          });
    }
  }

  /** Removes and returns the request to repeat now, if any. */
  @Nullable UpdateRequest pollRequest(long nowNanos) {
    if (nowNanos < getNextDueNanos()) {
      return null;
    }
    UpdateRequest request = requests.removeFirst();
    nextRepetitionNanos =
        nowNanos
            + Math.max(MIN_INTERVAL_NANOS, INTERVAL_NANOS_PER_BYTE * request.encodedUpdates.length);
    return request;
  }

  long getNextDueNanos() {
    return requests.isEmpty() ? Times.DISTANT_FUTURE : nextRepetitionNanos;
  }
}
