package dev.currant.simulation.traffic;

import dev.currant.core.api.RequestOptions;
import java.util.function.DoublePredicate;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * An open-loop Poisson stream of reads or writes. Times are seconds from the scenario's event, and
 * negative in the warm-up.
 */
final class Flow {
  static final int FAR_REGION = 2;

  final boolean isWrite;
  final double startSeconds;
  double endSeconds;
  final double requestsPerSecond;
  final IntSupplier keyIndexes;

  /** Requests come from the regions below this index. */
  int regionCount = 3;

  /** For a flow of writes, this applies to its followers. */
  DoubleSupplier confidences = () -> RequestOptions.DEFAULT_CONFIDENCE;

  /** Whether the far region reads the key of a write that is acknowledged at a given time. */
  DoublePredicate isFollowedAt = _ -> false;

  long followerDelayNanos = 1;

  Flow(
      boolean isWrite,
      double startSeconds,
      double endSeconds,
      double requestsPerSecond,
      IntSupplier keyIndexes) {
    this.isWrite = isWrite;
    this.startSeconds = startSeconds;
    this.endSeconds = endSeconds;
    this.requestsPerSecond = requestsPerSecond;
    this.keyIndexes = keyIndexes;
  }
}
