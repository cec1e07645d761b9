package dev.currant.bench.measure;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Fault;
import dev.currant.bench.scenario.StockRouting;
import java.util.BitSet;

/**
 * One fault, from just before its injection until the cluster has recovered. The injecting thread
 * sets the times, except {@code localReplyNanos}, which the analyzer's thread sets.
 */
public final class FaultPeriod {
  private static final long NOT_YET = Long.MAX_VALUE;

  /**
   * The times of a fault for the report. One that does not apply, or was not observed, is NaN.
   *
   * @param servingAfterSeconds from the undo until the node answered {@code PING}
   * @param localReplyAfterSeconds from the undo until a read of the node's keys from its region was
   *     faster than the nearest round trip
   */
  public record Summary(
      String description,
      double startSeconds,
      double undoSeconds,
      double endSeconds,
      double servingAfterSeconds,
      double localReplyAfterSeconds) {}

  final Fault fault;
  final long startNanos = System.nanoTime();
  volatile long undoNanos = NOT_YET;
  volatile long endNanos = NOT_YET;
  volatile long localReplyNanos = NOT_YET;
  private volatile long servingNanos = NOT_YET;
  private final String description;

  /** Starts the period of a fault that is not {@link Fault.Drawn}. */
  public FaultPeriod(Fault fault, String description) {
    this.fault = fault;
    this.description = description;
  }

  public void markUndone() {
    undoNanos = System.nanoTime();
  }

  public void markServing() {
    servingNanos = System.nanoTime();
  }

  public void markEnded() {
    endNanos = System.nanoTime();
  }

  public Summary buildSummary(Timeline timeline) {
    return new Summary(
        description,
        timeline.convertToSeconds(startNanos),
        convertToSeconds(undoNanos, timeline),
        convertToSeconds(endNanos, timeline),
        computeSecondsAfterUndo(servingNanos),
        computeSecondsAfterUndo(localReplyNanos));
  }

  boolean overlapsRequest(RequestSample sample) {
    return sample.receivedNanos() >= startNanos && sample.scheduledNanos() < endNanos;
  }

  boolean isFaultOfNode(int regionIndex, BitSet shards) {
    return fault instanceof Fault.OfNode node
        && node.regionIndex() == regionIndex
        && shards.get(node.shardIndex());
  }

  /**
   * Returns whether a stock client sends a request for {@code shards} to the faulty node. A
   * graceful restart does not count.
   */
  boolean isFaultOfTarget(StockRouting routing, int regionIndex, BitSet shards) {
    return fault instanceof Fault.OfNode node
        && node.kind() != Fault.Kind.RESTART
        && node.regionIndex() == regionIndex
        && node.copyIndex() == (routing == StockRouting.READ_REPLICA ? 1 : 0)
        && (routing == StockRouting.FORWARD
            ? node.shardIndex() == 0
            : shards.get(node.shardIndex()));
  }

  boolean isFaultOfVoter(int regionIndex, BitSet shards) {
    return fault instanceof Fault.OfNode node
        && node.copyIndex() == 0
        && isFaultOfNode(regionIndex, shards);
  }

  boolean isCutBetween(int firstRegionIndex, int secondRegionIndex) {
    return fault instanceof Fault.OfLink link
        && link.settings().cut()
        && firstRegionIndex != secondRegionIndex
        && link.regionIndexes().contains(firstRegionIndex)
        && link.regionIndexes().contains(secondRegionIndex);
  }

  /** A period that is still open ends with the run. */
  private static double convertToSeconds(long timeNanos, Timeline timeline) {
    return timeNanos == NOT_YET
        ? timeline.getElapsedSeconds()
        : timeline.convertToSeconds(timeNanos);
  }

  private double computeSecondsAfterUndo(long timeNanos) {
    return timeNanos == NOT_YET ? Double.NaN : (timeNanos - undoNanos) / 1e9;
  }
}
