package dev.currant.simulation.load;

import dev.currant.core.api.RequestOptions;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;

/** An open-loop Poisson stream of reads or writes. */
public final class Flow {
  public final boolean isWrite;
  final long startNanos;
  public long endNanos;
  final double requestsPerSecond;
  public final IntSupplier keyIndexes;

  /** Requests come only from the regions below this index. */
  public int regionCount = Integer.MAX_VALUE;

  /** For a flow of writes, this applies to its followers. */
  public DoubleSupplier confidences = () -> RequestOptions.DEFAULT_CONFIDENCE;

  /** Whether a request for the same key follows a write that is acknowledged at a given time. */
  public LongPredicate isFollowedAt = _ -> false;

  public long followerDelayNanos = 1;

  public Flow(
      boolean isWrite,
      long startNanos,
      long endNanos,
      double requestsPerSecond,
      IntSupplier keyIndexes) {
    this.isWrite = isWrite;
    this.startNanos = startNanos;
    this.endNanos = endNanos;
    this.requestsPerSecond = requestsPerSecond;
    this.keyIndexes = keyIndexes;
  }
}
