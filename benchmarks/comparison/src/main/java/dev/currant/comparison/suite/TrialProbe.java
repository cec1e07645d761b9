package dev.currant.comparison.suite;

import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.server.Store;
import dev.currant.comparison.workload.ThreadTimes;

/** Collects, from its construction on, what can explain the latency of a trial. */
final class TrialProbe {
  private final Store store;
  private final ClientGroup clients;
  private final long startRefusedCount;
  private final long startFailoverCount;
  private final ThreadTimes farNode;
  private final ThreadTimes nearNode;
  private final ThreadTimes generator = new ThreadTimes(ProcessHandle.current());

  TrialProbe(Store store, ClientGroup clients) {
    this.store = store;
    this.clients = clients;
    this.startRefusedCount = store.fetchRefusedReadCount();
    this.startFailoverCount = countFailovers();
    this.farNode = new ThreadTimes(store.getNodes().getLast());
    this.nearNode = new ThreadTimes(store.getNodes().getFirst());
  }

  String describeTrial() {
    return "%d refused, %d failovers; far: %s; near: %s; client: %s"
        .formatted(
            store.fetchRefusedReadCount() - startRefusedCount,
            countFailovers() - startFailoverCount,
            farNode.formatBusiestThreads(5),
            nearNode.formatBusiestThreads(1),
            generator.formatBusiestThreads(1));
  }

  private long countFailovers() {
    return clients.readers().stream().mapToLong(StoreClient::getFailoverCount).sum();
  }
}
