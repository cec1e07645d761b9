package dev.currant.simulation.server;

import dev.currant.simulation.check.Violation;
import java.util.Optional;

/** The clients of a run with servers, and the checks of what they receive. */
public interface ServerWorkload {
  void scheduleTraffic();

  /** Called once the traffic and the faults have ended, and every node is ready. */
  void startFinalRequests();

  /** Returns how much longer than the cluster's recovery the remaining work may take. */
  default long getFinalTimeoutNanos() {
    return 0;
  }

  /** Describes work that the run must still wait for. */
  Optional<String> findUnfinishedWork();

  /** Called after the run. Throws a {@link Violation} for the first broken promise. */
  void checkHistory();

  long getRequestCount();
}
