package dev.currant.client;

import dev.currant.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Observes each request of a client as it ends, for metrics. A batch is one or two requests per
 * shard, and a hit of the near cache is none. It is called on several threads, mostly I/O threads,
 * and must not block.
 */
@FunctionalInterface
public interface RequestListener {
  /** The kinds of requests. */
  enum Operation {
    /** A read of one key or a batch. */
    READ,
    /** A set or delete of one key. */
    WRITE,
    /** An atomic update. */
    UPDATE,
    /** Rows of a {@link BulkWriter}. */
    BULK_WRITE,
    /** A page of a scan or of the changes feed, or a query for a shard's state. */
    OTHER
  }

  /**
   * Records one request.
   *
   * @param durationNanos from the call to the outcome, with all retries
   * @param errorCode null on success
   */
  void recordRequest(Operation operation, long durationNanos, @Nullable ErrorCode errorCode);
}
