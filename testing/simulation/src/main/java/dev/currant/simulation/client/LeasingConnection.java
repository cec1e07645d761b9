package dev.currant.simulation.client;

import dev.currant.client.internal.cache.LeaseChannel;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.node.RequestHandler;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;

/** A connection of a {@link CachingClient}, whose replies arrive in the order of their sending. */
final class LeasingConnection {
  final LeaseChannel leases;
  private final Shard shard;
  private final CachingClient client;
  private final int nodeIndex;
  private final Connection connection;
  private long lastReplyNanos;

  LeasingConnection(Shard shard, CachingClient client, int nodeIndex, RequestHandler handler) {
    this.shard = shard;
    this.client = client;
    this.nodeIndex = nodeIndex;
    this.connection = new Connection(handler);
    this.leases = new LeaseChannel(client.cache);
  }

  boolean isClosed() {
    return connection.isClosed();
  }

  /** Sends {@code read}, behind a lease request if one is due. */
  void sendRead(Request read) {
    EventQueue events = shard.getContext().events();
    long delayNanos =
        shard.getNetwork().drawDelayNanos(client.regionIndex, nodeIndex) + client.drawStallNanos();
    if (leases.startRequestIfDue(client.clock.readSlewedNanos(), client.getWallMillis())) {
      connection.sendLeaseRequest(
          events,
          delayNanos,
          read.getClientClockNanos(),
          grant -> deliverReply(() -> leases.receiveGrant(grant)));
    }
    connection.sendRequest(events, delayNanos, read);
  }

  /** Called on the node, at the moment at which it replies. */
  void deliverReply(Runnable receiver) {
    long delayNanos =
        shard.getNetwork().drawDelayNanos(nodeIndex, client.regionIndex) + client.drawStallNanos();
    lastReplyNanos = Math.max(lastReplyNanos, shard.getContext().getNowNanos() + delayNanos);
    shard.getContext().events().scheduleAt(lastReplyNanos, () -> client.runUnlessPaused(receiver));
  }
}
