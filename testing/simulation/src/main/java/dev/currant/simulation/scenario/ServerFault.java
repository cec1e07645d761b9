package dev.currant.simulation.scenario;

/** A fault of one node's server or sockets. {@code startNanos} is true time. */
public record ServerFault(
    Kind kind, long startNanos, long durationNanos, int shardIndex, int nodeIndex) {
  /** The faults that only a run with servers can have. */
  public enum Kind {
    /** One I/O thread pauses. */
    IO_THREAD_PAUSE,

    /** The workers that read pages pause, as on a hung disk. */
    WORKER_PAUSE,

    /** Some of the node's connections are reset. */
    CONNECTION_RESETS,

    /** Idle connections fill {@code max_connections}, and others are reset. */
    CONNECTION_FLOOD,

    /** The node moves its clients away as after SIGTERM, and is then down for the duration. */
    GRACEFUL_STOP,

    /** Other clients hold most of {@code client_memory_mb}. */
    MEMORY_PRESSURE,

    /** The node cannot store a topology. */
    FULL_TOPOLOGY_DISK,

    /** The machine is gone. After the duration, a node with another id and address replaces it. */
    REPLACEMENT,

    /** The operator sends {@code FORCERECOVERY}. The node must be ready within the duration. */
    FORCED_RECOVERY
  }

  public long getEndNanos() {
    return startNanos + durationNanos;
  }
}
