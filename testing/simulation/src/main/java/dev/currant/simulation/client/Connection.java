package dev.currant.simulation.client;

import dev.currant.core.api.ClientClockTracker;
import dev.currant.core.api.LeaseCursor;
import dev.currant.protocol.LeaseGrant;
import dev.currant.simulation.node.Request;
import dev.currant.simulation.node.RequestHandler;
import dev.currant.simulation.runtime.EventQueue;
import java.util.function.Consumer;

/** One client's ordered connection to one reader thread of a process. */
public final class Connection {
  private final RequestHandler handler;
  private final ClientClockTracker clockTracker;
  private final LeaseCursor leaseCursor = new LeaseCursor();
  private long lastArrivalNanos;

  public Connection(RequestHandler handler) {
    this.handler = handler;
    this.clockTracker = handler.acceptConnection();
  }

  public boolean isClosed() {
    return handler.isClosed();
  }

  /** Gives the node a sample of the client's clock, as a request does. */
  public void sendClock(long clientClockNanos) {
    handler.receiveClock(clientClockNanos, clockTracker);
  }

  public void sendRequest(EventQueue events, long delayNanos, Request request) {
    scheduleArrival(events, delayNanos, () -> handler.receiveRequest(request, clockTracker));
  }

  void sendLeaseRequest(
      EventQueue events, long delayNanos, long clientClockNanos, Consumer<LeaseGrant> onGrant) {
    scheduleArrival(
        events,
        delayNanos,
        () ->
            handler.receiveLeaseRequest(
                leaseCursor,
                options -> clockTracker.applyClientClock(clientClockNanos, options),
                onGrant));
  }

  private void scheduleArrival(EventQueue events, long delayNanos, Runnable arrival) {
    lastArrivalNanos = Math.max(lastArrivalNanos, events.getNowNanos() + delayNanos);
    events.scheduleAt(lastArrivalNanos, arrival);
  }
}
