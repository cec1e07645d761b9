package dev.currant.server.replica;

import dev.currant.core.spi.FeatureLevel;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Gives commands access to the node's current replica. Thread-safe. */
public interface ReplicaProvider {
  /**
   * Returns the current replica, or null. An I/O thread may use its row cache until the end of the
   * current task or socket read.
   */
  @Nullable ReplicaInstance getInstance();

  /** Says why the node does not serve from its own copy. */
  String describeOutage();

  Executor getReplicaThread();

  FeatureLevel getFeatureLevel();

  /** Returns the replica's and the storage's {@code INFO} fields. Replica thread only. */
  SequencedMap<String, String> describeStatus();
}
