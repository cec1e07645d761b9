package dev.currant.core.sequencer;

import dev.currant.core.replication.GroupCommit;
import java.util.ArrayDeque;

/**
 * This sequencer's results that wait for its flush, and so are in no stream yet. Owned by the
 * replica thread.
 */
final class UnflushedResults {
  private record Result(long version, long queuedClock) {}

  private final GroupCommit commit;

  /** Ascending in both fields. A result is omitted once a lower one is queued behind it. */
  private final ArrayDeque<Result> results = new ArrayDeque<>();

  UnflushedResults(GroupCommit commit) {
    this.commit = commit;
  }

  void addResult(long version, long queuedClock) {
    removeFlushedResults();
    while (!results.isEmpty() && results.getLast().version > version) {
      results.removeLast();
    }
    results.add(new Result(version, queuedClock));
  }

  /** Returns {@link Long#MAX_VALUE} if no result waits. */
  long getLowestVersion() {
    removeFlushedResults();
    return results.isEmpty() ? Long.MAX_VALUE : results.getFirst().version;
  }

  private void removeFlushedResults() {
    while (!results.isEmpty() && commit.isDurableThrough(results.getFirst().queuedClock + 1)) {
      results.removeFirst();
    }
  }
}
