package dev.currant.client.internal.routing;

import dev.currant.client.internal.ClientContext;
import dev.currant.client.internal.connection.ConnectPacer;
import dev.currant.client.internal.loop.EventLoop;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * A client's I/O threads and routers. A removed shard keeps its router, without connections.
 * Thread-safe, except that one thread at a time may call {@link #applyTopology}.
 */
public final class RouterTable {
  /** How long new routes wait for nodes that neither answer nor refuse. */
  private static final long FIRST_ATTEMPT_TIMEOUT_NANOS = 1000 * MonotonicClock.NANOS_PER_MILLI;

  private final ClientContext context;
  private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ShardRouter> routers = new ArrayList<>();
  private volatile SlotRoutes routes;
  private boolean stopping;

  /** Starts the I/O threads, which start to connect. */
  public RouterTable(ClientContext context) throws IOException {
    this.context = context;
    try {
      addRouters(context.topology);
    } catch (IOException exception) {
      requestStop();
      throw exception;
    }
    routes = new SlotRoutes(context.topology, routers, 0);
  }

  public SlotRoutes getRoutes() {
    return routes;
  }

  /** Connects to the added shards, and then routes by the slot map of {@code topology}. */
  public void applyTopology(Topology topology) throws IOException, InterruptedException {
    addRouters(topology);
    if (routers.size() >= topology.shards.size() && !routes.hasSlotMapOf(topology)) {
      awaitFirstAttempts();
      routes = routes.createSuccessor(topology, routers);
    }
  }

  public void awaitFirstAttempts() throws InterruptedException {
    long deadlineNanos =
        System.nanoTime()
            + routers.size() * ConnectPacer.FIRST_ATTEMPT_INTERVAL_NANOS
            + FIRST_ATTEMPT_TIMEOUT_NANOS;
    for (ShardRouter router : routers) {
      router.firstAttemptLatch.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  public synchronized void requestStop() {
    stopping = true;
    loops.forEach(EventLoop::requestStop);
  }

  public void joinThreads() throws InterruptedException {
    for (EventLoop loop : loops) {
      loop.join();
    }
  }

  private synchronized void addRouters(Topology topology) throws IOException {
    while (!stopping && routers.size() < topology.shards.size()) {
      int loopIndex = routers.size() % context.settings.ioThreadCount();
      if (loopIndex == loops.size()) {
        loops.add(new EventLoop(context, loopIndex));
        loops.get(loopIndex).start();
      }
      routers.add(loops.get(loopIndex).addShard(routers.size(), topology));
    }
  }
}
