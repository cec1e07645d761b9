package dev.currant.core.spi;

/**
 * Carries the rows of a batch to a peer ahead of its stamp, beside the stream, so that no watermark
 * waits behind them. It may lose, delay and reorder them: the stream then carries the rows.
 */
public interface RowBatchTransport {
  /** Passes the arguments to the peer's {@code Replica.stageBatch}. Must not block. */
  void sendBatch(int replicaIndex, long stagingId, RowBatch rows);
}
