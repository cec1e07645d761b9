package dev.currant.client.internal.loop;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestListener;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.request.Request;
import java.lang.System.Logger.Level;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The {@link RequestListener}s of one client. Thread-safe. */
public final class RequestListeners {
  private static final System.Logger LOGGER = System.getLogger(RequestListeners.class.getName());

  private final CopyOnWriteArrayList<RequestListener> listeners = new CopyOnWriteArrayList<>();

  public void addListener(RequestListener listener) {
    listeners.add(listener);
  }

  /**
   * A listener that throws is removed, so that it neither ends the I/O thread nor floods the log.
   */
  void recordRequest(Request request, @Nullable CurrantException error, ClientClock clock) {
    if (listeners.isEmpty()) {
      return;
    }
    long durationNanos = clock.getNanos() - request.getStartNanos();
    for (RequestListener listener : listeners) {
      try {
        listener.recordRequest(
            request.getOperation(), durationNanos, error == null ? null : error.getCode());
      } catch (RuntimeException exception) {
        listeners.remove(listener);
        LOGGER.log(Level.ERROR, "removed a RequestListener that threw an exception", exception);
      }
    }
  }
}
