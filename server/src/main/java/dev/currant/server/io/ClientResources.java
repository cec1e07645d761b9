package dev.currant.server.io;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The limits and counters that all client connections of a node share. Thread-safe. */
public final class ClientResources {
  private static final int MAX_LARGE_SEND_QUEUE_COUNT = 128;

  /** One permit for each connection whose socket may hold several MiB of unsent bytes. */
  final Semaphore largeSendQueues = new Semaphore(MAX_LARGE_SEND_QUEUE_COUNT);

  /** Unparsed input and unsent output. */
  public final MemoryBudget bufferBudget;

  /** Requests in progress. A separate budget, so that unread replies cannot starve requests. */
  public final MemoryBudget requestBudget;

  public final int maxConnectionCount;
  public final AtomicInteger connectionCount = new AtomicInteger();
  public final AtomicLong lastConnectionId = new AtomicLong();
  public final LongAdder evictedConnectionCount = new LongAdder();
  public final LongAdder stallCount = new LongAdder();

  public ClientResources(long memoryBytes, int maxConnectionCount) {
    this.bufferBudget = new MemoryBudget(memoryBytes / 2);
    this.requestBudget = new MemoryBudget(memoryBytes / 2);
    this.maxConnectionCount = maxConnectionCount;
  }
}
