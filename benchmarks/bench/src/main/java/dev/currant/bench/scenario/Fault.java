package dev.currant.bench.scenario;

import dev.currant.cluster.link.LinkSettings;
import dev.currant.server.config.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A timed fault. Each one is undone after its duration. */
public sealed interface Fault {
  double startSeconds();

  /** The values of a fault's {@code kind} field. */
  enum Kind {
    /** SIGKILL, then a start on the same data directory. */
    KILL,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** SIGKILL, then a start on an empty data directory. */
    WIPE,
    /** SIGKILL, then a start on an earlier copy of the data directory. */
    RESTORE,
    /** SIGTERM, then a start on the same data directory. */
    RESTART,
    /** Delays the node's flushes and file reads. */
    SLOW_DISK,
    /** Leaves the node about half of one core. */
    STARVE,
    /** A {@link #PAUSE} of 50 to 200 ms in every second. */
    REPEATED_PAUSE,
    ROLLING_RESTART,
    ROLLING_UPGRADE,
    SEQUENCE,
    LINK,
    CUT,
    RANDOM,
    DECLARED,
    RESHARD,
    READING_REGION
  }

  /**
   * A fault of one node.
   *
   * @param copyIndex 0 for the voter, else the number of the region's read replica
   * @param lastsUntilBulkEnds whether it also lasts until all bulk traffic has ended
   */
  record OfNode(
      Kind kind,
      double startSeconds,
      double durationSeconds,
      int regionIndex,
      int shardIndex,
      int copyIndex,
      boolean lastsUntilBulkEnds)
      implements Fault {
    public String formatNodeId(List<String> regions) {
      return new Topology.Position(shardIndex, regions.get(regionIndex), copyIndex).formatNodeId();
    }
  }

  /** Runs each of {@code steps} {@code gapSeconds} after the period of the previous one. */
  record Sequence(double startSeconds, double gapSeconds, List<OfNode> steps) implements Fault {}

  /**
   * Runs {@code restarts} onto this release, the previous one and this one again, and finalizes.
   */
  record Upgrade(double startSeconds, Sequence restarts) implements Fault {}

  /** Changes to each of {@code shardCounts} in turn. It has no period, so it relaxes no limit. */
  record Reshard(double startSeconds, double gapSeconds, List<Integer> shardCounts)
      implements Fault {}

  /**
   * Adds read replicas to an empty region, and removes them {@code durationSeconds} after they
   * serve. Its periods are the times without them, and concern only that region's requests.
   */
  record ReadingRegion(double startSeconds, double durationSeconds, int regionIndex, int copyCount)
      implements Fault {}

  /** Replaces the settings of the link between two regions. */
  record OfLink(
      double startSeconds,
      double durationSeconds,
      List<Integer> regionIndexes,
      LinkSettings settings)
      implements Fault {}

  /** Draws faults of the given kinds in {@code concurrency} independent sequences. */
  record Drawn(
      double startSeconds,
      double durationSeconds,
      List<Kind> kinds,
      double meanGapSeconds,
      double maxFaultSeconds,
      int concurrency)
      implements Fault {}

  /**
   * A period in which something else causes a fault: that of {@code subject}, or an unspecified
   * one.
   */
  record Declared(double startSeconds, double durationSeconds, @Nullable OfNode subject)
      implements Fault {}
}
