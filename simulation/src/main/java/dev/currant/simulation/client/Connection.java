package dev.currant.simulation.client;

import dev.currant.core.api.ClientClockTracker;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.node.RequestHandler;
import dev.currant.simulation.runtime.EventQueue;

/** One client's ordered connection to one reader thread of a process. */
public final class Connection {
  private final RequestHandler handler;
  private final ClientClockTracker clockTracker;
  private long lastArrivalNanos;

  public Connection(RequestHandler handler) {
    this.handler = handler;
    this.clockTracker = handler.acceptConnection();
  }

  boolean isClosed() {
    return handler.isClosed();
  }

  public void sendRequest(EventQueue events, long delayNanos, Request request) {
    lastArrivalNanos = Math.max(lastArrivalNanos, events.getNowNanos() + delayNanos);
    events.scheduleAt(lastArrivalNanos, () -> handler.receiveRequest(request, clockTracker));
  }
}
