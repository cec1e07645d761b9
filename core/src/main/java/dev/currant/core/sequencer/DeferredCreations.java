package dev.currant.core.sequencer;

import static dev.currant.core.time.Times.MILLISECOND;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests that wait for their key's deadline. One that delays a renewal of that key is
 * withdrawn, so that its sender can submit both as one group. Owned by the replica thread. See
 * journal/bug-1751-set-nx-delays-a-renewal.md.
 */
final class DeferredCreations {
  private static final long CHECK_INTERVAL_NANOS = 5 * MILLISECOND;

  private final List<UpdateRequest> requests = new ArrayList<>();
  private long nextCheckNanos = Times.DISTANT_PAST;

  void addRequest(UpdateRequest request) {
    requests.add(request);
  }

  /** Call it in each poll. Heartbeats keep those frequent, so it needs no timer. */
  void withdrawRequests(long nowNanos) {
    if (!requests.isEmpty() && nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      requests.removeIf(DeferredCreations::tryEndWait);
    }
  }

  /** A request that may have applied has started its next attempt, or must learn its outcome. */
  private static boolean tryEndWait(UpdateRequest request) {
    if (!request.mayHaveApplied() && request.delaysRenewal()) {
      request.reportFailure(ErrorCode.BUSY, RequestCallback.WITHDRAWAL_MESSAGE);
    }
    return request.hasOutcome() || request.mayHaveApplied();
  }
}
