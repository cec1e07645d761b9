package dev.currant.client.internal.cache;

import dev.currant.protocol.LeaseGrant;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Applies one connection's grants to the cache. Owned by the connection's I/O thread. */
public final class LeaseChannel {
  /** The node publishes a new lease about this often. */
  private static final long REQUEST_INTERVAL_NANOS = 2_000_000;

  private static final int MAX_UNANSWERED_COUNT = 8;

  /**
   * Beyond that, requests serve only the reads that wait for them. This still covers every call.
   */
  private static final long AWAITED_REQUEST_INTERVAL_NANOS = 5_000_000;

  private static final int MAX_AWAITED_COUNT = 200;

  private final NearCache cache;
  private final ArrayDeque<LeaseRequest> unansweredRequests = new ArrayDeque<>();
  private @Nullable LeaseRequest latestRequest;
  private LeaseRequest.@Nullable Reply latestReply;

  public LeaseChannel(NearCache cache) {
    this.cache = cache;
  }

  /** Returns whether the caller must send a {@code LEASE} now, ahead of its next reads. */
  public boolean startRequestIfDue(long nowNanos, long wallMillis) {
    return tryStartRequest(REQUEST_INTERVAL_NANOS, MAX_UNANSWERED_COUNT, nowNanos, wallMillis);
  }

  /** As {@link #startRequestIfDue}, for reads that would wait for the grant. */
  public boolean startAwaitedRequestIfDue(long nowNanos, long wallMillis) {
    return startRequestIfDue(nowNanos, wallMillis)
        || tryStartRequest(AWAITED_REQUEST_INTERVAL_NANOS, MAX_AWAITED_COUNT, nowNanos, wallMillis);
  }

  private boolean tryStartRequest(
      long intervalNanos, int maxCount, long nowNanos, long wallMillis) {
    if ((latestRequest != null && nowNanos - latestRequest.sentNanos < intervalNanos)
        || unansweredRequests.size() >= maxCount) {
      return false;
    }
    latestRequest = new LeaseRequest(nowNanos, wallMillis);
    unansweredRequests.add(latestRequest);
    return true;
  }

  /** Returns the request that precedes a read which is sent now. */
  public @Nullable LeaseRequest getLatestRequest() {
    return latestRequest;
  }

  public boolean hasUnansweredRequest() {
    return !unansweredRequests.isEmpty();
  }

  /** Returns whether an unanswered request will probably extend {@code renewal} to the call. */
  public boolean expectsLease(Renewal renewal, long callStartNanos) {
    LeaseRequest request = unansweredRequests.peekLast();
    return request != null
        && latestReply != null
        && (renewal.equals(latestReply.renewal) || renewal.equals(latestReply.nilRenewal))
        && latestReply.lease.expectsCoverage(request.sentNanos, callStartNanos);
  }

  /** Handles the reply to the oldest unanswered request; {@code grant} is null for an error. */
  public void receiveGrant(@Nullable LeaseGrant grant) {
    LeaseRequest request = unansweredRequests.poll();
    if (request == null || grant == null) {
      return;
    }
    Lease lease =
        new Lease(
            request.sentNanos, request.sentWallMillis, grant.durationNanos(), grant.coveredClock());
    LeaseRequest.Reply previous = grant.continuous() ? latestReply : null;
    LeaseRequest.Reply reply = new LeaseRequest.Reply(grant, lease, previous);
    if (previous != null) {
      endRenewals(grant.changedHashes(), previous);
      endRenewals(grant.excludedHashes(), previous);
      reply.renewal.lease = lease;
      reply.nilRenewal.lease = lease;
      previous.next = reply;
    }
    request.reply = reply;
    latestReply = reply;
  }

  private void endRenewals(long[] hashes, LeaseRequest.Reply previous) {
    for (long hash : hashes) {
      CachedRow row = cache.rows.getRow(hash);
      if (row != null
          && (row.renewal.equals(previous.renewal) || row.renewal.equals(previous.nilRenewal))) {
        row.endRenewal(previous.lease);
      }
    }
  }
}
