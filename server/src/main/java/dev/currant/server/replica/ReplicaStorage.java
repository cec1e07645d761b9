package dev.currant.server.replica;

import dev.currant.core.spi.RowStore;
import dev.currant.storage.NodeStorage;
import dev.currant.storage.cache.KeyPrefetcher;
import dev.currant.storage.log.ChangeReader;
import dev.currant.storage.rows.RowScanner;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The parts of a replica's storage that commands use. Thread-safe.
 *
 * @param prefetcherFactory creates the prefetcher of one I/O thread
 * @param cacheWarmingCheck see {@link NodeStorage#isWarmingCache}
 * @param digestTask see {@link NodeStorage#computeDigest}
 * @param statusReporter returns the fields of {@code INFO}
 */
public record ReplicaStorage(
    RowStore rowStore,
    RowScanner scanner,
    ChangeReader changeReader,
    Supplier<KeyPrefetcher> prefetcherFactory,
    LongPredicate cacheWarmingCheck,
    Callable<String> digestTask,
    Supplier<Map<String, String>> statusReporter) {
  ReplicaStorage(NodeStorage storage) {
    this(
        storage.getRowStore(),
        storage.getScanner(),
        storage.getChangeReader(),
        storage::createPrefetcher,
        storage::isWarmingCache,
        storage::computeDigest,
        storage::describeStatus);
  }
}
