package dev.currant.bench.measure;

import dev.currant.history.HistoryChecker;
import dev.currant.history.OperationBuffer;
import java.io.IOException;

/** The writes of a run's other load processes. Only the {@link Analyzer}'s thread calls it. */
public interface RemoteHistory {
  /** Keeps the writes among {@code operations} for the next {@link #exchangeWrites}. */
  void addLocalOperations(OperationBuffer operations);

  /**
   * Sends the local writes, and adds to {@code checker} those that have arrived.
   *
   * @param localHorizonNanos every local request sent before this time has been added
   * @return the time before which every write of another process has been added to the checker
   */
  long exchangeWrites(long localHorizonNanos, HistoryChecker checker) throws IOException;
}
