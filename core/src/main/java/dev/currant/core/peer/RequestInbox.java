package dev.currant.core.peer;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.time.Times;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Passes requests to the replica thread, in order and a bounded number per poll. In the executor's
 * queue they would delay the flushes and watermarks that complete them. The submitters bound its
 * size.
 */
public final class RequestInbox<T> {
  private static final int MAX_REQUESTS_PER_POLL = 256;

  /** If refusals drained no faster than work, a long queue would expire every request. */
  private static final int MAX_DELIVERIES_PER_POLL = 8 * MAX_REQUESTS_PER_POLL;

  private final LocalReplica local;
  private final Predicate<T> consumer;
  private final LongSupplier lingerNanosSupplier;
  private final Queue<T> requests = new ConcurrentLinkedQueue<>();

  /** Whether {@link #deliverRequests} will run without another wake-up. */
  private final AtomicBoolean collecting = new AtomicBoolean();

  private long collectUntilNanos = Times.DISTANT_PAST;

  /**
   * While requests keep arriving, they wait up to the linger time for a poll, and wake nothing.
   * {@code consumer} returns false for a request that it only queued or refused.
   */
  public RequestInbox(LocalReplica local, Predicate<T> consumer, LongSupplier lingerNanosSupplier) {
    this.local = local;
    this.consumer = consumer;
    this.lingerNanosSupplier = lingerNanosSupplier;
  }

  /** Thread-safe. */
  public void submitRequest(T request) {
    requests.add(request);
    if (!collecting.get() && collecting.compareAndSet(false, true)) {
      local.environment.executor().execute(() -> deliverRequests(local.getNowNanos()));
    }
  }

  /** Delivers some requests, or all once the replica has stopped. Returns when to call it again. */
  public long deliverRequests(long nowNanos) {
    boolean stopped = local.getState() == ReplicaState.STOPPED;
    if (stopped || (requests.isEmpty() && nowNanos >= collectUntilNanos)) {
      collecting.set(false);
    }
    long lingerEndNanos = nowNanos + lingerNanosSupplier.getAsLong();
    int startedCount = 0;
    for (int count = 0;
        !requests.isEmpty()
            && (stopped
                || (startedCount < MAX_REQUESTS_PER_POLL && count < MAX_DELIVERIES_PER_POLL));
        count++) {
      startedCount += consumer.test(requests.remove()) ? 1 : 0;
      collectUntilNanos = lingerEndNanos;
    }
    if (!requests.isEmpty()) {
      return nowNanos;
    }
    return collecting.get() ? lingerEndNanos : Times.DISTANT_FUTURE;
  }
}
