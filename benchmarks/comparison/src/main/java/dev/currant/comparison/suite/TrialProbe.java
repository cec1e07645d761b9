package dev.currant.comparison.suite;

import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.server.Store;
import dev.currant.comparison.workload.ThreadTimes;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects, from its construction on, what can explain the latency of a trial. */
final class TrialProbe {
  private final Store store;
  private final ClientGroup clients;
  private final long startRefusedCount;
  private final long startFailoverCount;
  private final long startHitCount;
  private final ThreadTimes farNode;
  private final List<ThreadTimes> otherProcesses;

  TrialProbe(Store store, ClientGroup clients) {
    this.store = store;
    this.clients = clients;
    this.startRefusedCount = store.fetchRefusedReadCount();
    this.startFailoverCount = countFailovers();
    this.startHitCount = countCacheHits();
    this.farNode = new ThreadTimes(store.getNodes().getLast());
    this.otherProcesses =
        Stream.of(
                store.getNodes().subList(0, ClientGroup.FAR_REGION_INDEX),
                store.getLinkEmulators(),
                List.of(ProcessHandle.current()))
            .flatMap(List::stream)
            .map(ThreadTimes::new)
            .toList();
  }

  String describeTrial() {
    return "%d refused, %d failovers, %d cache hits; far: %s; others: %s"
        .formatted(
            store.fetchRefusedReadCount() - startRefusedCount,
            countFailovers() - startFailoverCount,
            countCacheHits() - startHitCount,
            farNode.formatBusiestThreads(5),
            otherProcesses.stream()
                .map(times -> times.formatBusiestThreads(1))
                .collect(Collectors.joining(", ")));
  }

  private long countCacheHits() {
    return clients.readers().stream().mapToLong(StoreClient::getCacheHitCount).sum();
  }

  private long countFailovers() {
    return clients.readers().stream().mapToLong(StoreClient::getFailoverCount).sum();
  }
}
