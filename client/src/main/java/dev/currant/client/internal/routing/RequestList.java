package dev.currant.client.internal.routing;

import dev.currant.client.internal.request.Request;
import org.jspecify.annotations.Nullable;

/** An intrusive list of requests in the order of their start. Owned by one I/O thread. */
final class RequestList {
  private @Nullable Request oldestRequest;
  private @Nullable Request newestRequest;

  @Nullable Request getOldestRequest() {
    return oldestRequest;
  }

  void addRequest(Request request) {
    request.nextRequest = null;
    request.previousRequest = newestRequest;
    if (newestRequest != null) {
      newestRequest.nextRequest = request;
    } else {
      oldestRequest = request;
    }
    newestRequest = request;
  }

  void removeRequest(Request request) {
    if (request.previousRequest != null) {
      request.previousRequest.nextRequest = request.nextRequest;
    } else {
      oldestRequest = request.nextRequest;
    }
    if (request.nextRequest != null) {
      request.nextRequest.previousRequest = request.previousRequest;
    } else {
      newestRequest = request.previousRequest;
    }
    request.previousRequest = null;
    request.nextRequest = null;
  }
}
