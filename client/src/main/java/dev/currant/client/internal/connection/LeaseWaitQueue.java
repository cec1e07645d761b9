package dev.currant.client.internal.connection;

import dev.currant.client.internal.cache.LeaseChannel;
import dev.currant.client.internal.cache.Renewal;
import dev.currant.client.internal.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reads of one connection whose attempt is an unanswered {@code LEASE}, since they lack only a
 * lease for their cached rows. The grant arrives no later than their replies would, and has no
 * values, so a slow client or network gets no more bytes than a fast one. Such reads are hedged and
 * rerouted as sent ones are. Owned by one I/O thread. See journal/client-stalls.md.
 */
final class LeaseWaitQueue {
  private final LeaseChannel leases;
  private List<Request> reads = new ArrayList<>();

  LeaseWaitQueue(LeaseChannel leases) {
    this.leases = leases;
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  /** Takes {@code request} if an unanswered {@code LEASE} will probably answer it. */
  boolean tryAddRead(Request request) {
    Renewal renewal = request.awaitedRenewal;
    if (renewal == null
        || request.isTrial()
        || !leases.expectsLease(renewal, request.getStartNanos())) {
      return false;
    }
    reads.add(request);
    return true;
  }

  /** Call it after each grant. Passes on the reads that need no later one. */
  void releaseReads(Consumer<Request> answeredReads, Consumer<Request> unansweredReads) {
    for (Request read : removeReads()) {
      Renewal renewal = read.awaitedRenewal;
      boolean isCovered = renewal == null || renewal.coversCall(read.getStartNanos());
      if (!isCovered && tryAddRead(read)) {
        continue;
      }
      read.awaitedRenewal = null;
      boolean isAnswered = read.finished || (isCovered && read.owner.tryAnswerFromCache(read));
      (isAnswered ? answeredReads : unansweredReads).accept(read);
    }
  }

  List<Request> removeReads() {
    if (reads.isEmpty()) {
      return List.of();
    }
    List<Request> removedReads = reads;
    reads = new ArrayList<>();
    return removedReads;
  }
}
