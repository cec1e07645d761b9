package dev.currant.client.internal.routing;

import dev.currant.client.internal.connection.ConnectPacer;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.client.internal.topology.TaskLoop;
import dev.currant.client.internal.topology.Topology;
import dev.currant.client.internal.topology.TopologyRefresher;
import dev.currant.protocol.WriteFence;
import dev.currant.protocol.routing.Times;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A client's I/O threads and dispatchers. A removed shard keeps its dispatcher, without
 * connections. Thread-safe, except that only the topology thread may call {@link #applyTopology}
 * and {@link #runAfterFirstAttempts}.
 */
public final class DispatcherTable implements TopologyRefresher.Listener {
  /** How long new routes wait for nodes that neither answer nor refuse. */
  private static final long FIRST_ATTEMPT_TIMEOUT_NANOS = 1000 * Times.NANOS_PER_MILLI;

  private final ClientContext context;
  private final TaskLoop topologyLoop;
  private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ShardDispatcher> dispatchers = new CopyOnWriteArrayList<>();
  private volatile SlotRoutes routes;
  private boolean stopping;

  /** Starts the I/O threads, which start to connect. */
  public DispatcherTable(ClientContext context, TaskLoop topologyLoop) throws IOException {
    this.context = context;
    this.topologyLoop = topologyLoop;
    try {
      addDispatchers(context.topology);
    } catch (IOException exception) {
      requestStop();
      throw exception;
    }
    routes = new SlotRoutes(context.topology, listFences(), 0);
  }

  public SlotRoutes getRoutes() {
    return routes;
  }

  public ShardDispatcher getDispatcher(int shardIndex) {
    return dispatchers.get(shardIndex);
  }

  /** Connects to the added shards, and then routes by the slot map of {@code topology}. */
  @Override
  public void applyTopology(Topology topology, Runnable completion) throws IOException {
    addDispatchers(topology);
    if (dispatchers.size() < topology.shards.size() || routes.hasSlotMapOf(topology)) {
      completion.run();
      return;
    }
    runAfterFirstAttempts(
        () -> {
          routes = routes.createSuccessor(topology, listFences());
          completion.run();
        });
  }

  /** Runs {@code action} once, when every node has answered or refused, or after a timeout. */
  @SuppressWarnings("FutureReturnValueIgnored") // Neither the futures nor the action can fail.
  public void runAfterFirstAttempts(Runnable action) {
    CompletableFuture<@Nullable Void> attempts = new CompletableFuture<>();
    CompletableFuture.allOf(
            dispatchers.stream()
                .map(dispatcher -> dispatcher.firstAttempts)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> attempts.complete(null));
    long timeoutNanos =
        dispatchers.size() * ConnectPacer.FIRST_ATTEMPT_INTERVAL_NANOS
            + FIRST_ATTEMPT_TIMEOUT_NANOS;
    topologyLoop.scheduleAction(
        () -> attempts.complete(null), context.clock.getNanos() + timeoutNanos);
    attempts.thenRun(() -> topologyLoop.submitTask(action));
  }

  public synchronized void requestStop() {
    stopping = true;
    loops.forEach(EventLoop::requestStop);
  }

  public void joinThreads() throws InterruptedException {
    for (EventLoop loop : loops) {
      loop.thread.awaitStop();
    }
  }

  private List<WriteFence> listFences() {
    return dispatchers.stream().map(dispatcher -> dispatcher.getShard().writeFence).toList();
  }

  private synchronized void addDispatchers(Topology topology) throws IOException {
    while (!stopping && dispatchers.size() < topology.shards.size()) {
      int loopIndex = dispatchers.size() % context.settings.ioThreadCount();
      if (loopIndex == loops.size()) {
        IoThread thread = context.platform.createIoThread("currant-client-io-" + loopIndex);
        loops.add(new EventLoop(context.settings, thread, context.clock, context.requestListeners));
        thread.startTask(loops.get(loopIndex));
      }
      ShardDispatcher dispatcher =
          new ShardDispatcher(dispatchers.size(), context, loops.get(loopIndex), topology);
      loops.get(loopIndex).addShard(dispatcher);
      dispatchers.add(dispatcher);
    }
  }
}
