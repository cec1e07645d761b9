package dev.currant.core.spi;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a replica uses.
 *
 * @param executor runs tasks on the replica thread, in order, never inline; thread-safe. The
 *     replica bounds the number of tasks that it queues.
 * @param random used on the replica thread only
 */
public record ReplicaEnvironment(
    Clock clock,
    RandomGenerator random,
    Executor executor,
    PeerTransport transport,
    RowBatchTransport batchTransport,
    ReplicaLog log,
    RowStore rowStore,
    CatchUpSource catchUpSource,
    FeatureLevel featureLevel,
    CalibrationStore calibrationStore) {}
