package dev.currant.simulation.scenario;

import dev.currant.simulation.runtime.Durations;
import java.util.List;

/** The applications that use the Java client in a run with servers: one in each region. */
public final class JavaClientScenario {
  /** A fault of an application's process, its machine, or about half of its connections. */
  public enum FaultKind {
    PAUSE,
    /** A pause in which the monotonic clock stops. */
    SUSPEND,
    SLEW,
    INPUT_STALL,
    OUTPUT_STALL,
    RESET,
    /** The client loses the connection, and the node receives its requests later. */
    RESET_DURING_OUTPUT_STALL,
    /** The application closes its client during an output stall, and connects another. */
    RESTART;

    public boolean changesClock() {
      return this == SUSPEND || this == SLEW;
    }

    public boolean affectsConnections() {
      return this != PAUSE && !changesClock();
    }
  }

  /** With {@link #requiresReadFailover}, the cluster has this long to start. */
  public static final long EARLIEST_OUTAGE_NANOS = Durations.SECOND;

  /** Its settings of RESP clients are unused. */
  public final ServerScenario servers;

  /** The rates of each application. Results cause further calls. */
  public double callsPerSecond = 100;

  public double faultsPerSecond = 1;
  public double writeProbability = 0.1;

  /** The share of writes with {@code BULK}, and of those that are a bulk load instead. */
  public double bulkProbability;

  /** The share of clients with a near cache. */
  public double nearCacheProbability;

  public List<FaultKind> faultKinds = List.of();

  /**
   * Whether the cluster's faults leave a quorum that every client can reach, so that they may fail
   * no read.
   */
  public boolean requiresReadFailover;

  /**
   * Whether calls must succeed while there is no fault. Lossy links and slow disks prevent that.
   */
  public boolean checksAvailability = true;

  public JavaClientScenario(ServerScenario servers) {
    this.servers = servers;
  }

  @Override
  public String toString() {
    return "Java clients: callsPerSecond=%s, writeProbability=%s, bulkProbability=%s, nearCacheProbability=%s, requiresReadFailover=%b, faultsPerSecond=%s, %s"
        .formatted(
            callsPerSecond,
            writeProbability,
            bulkProbability,
            nearCacheProbability,
            requiresReadFailover,
            faultsPerSecond,
            faultKinds);
  }
}
