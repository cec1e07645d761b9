package dev.currant.protocol.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An intrusive list of requests in the order of their start. Owned by one I/O thread. */
final class RequestList<R extends RoutedRequest<R>> {
  private @Nullable R oldestRequest;
  private @Nullable R newestRequest;

  List<R> copyRequests() {
    List<R> requests = new ArrayList<>();
    for (R request = oldestRequest; request != null; request = request.nextRequest) {
      requests.add(request);
    }
    return requests;
  }

  void addRequest(R request) {
    request.nextRequest = null;
    request.previousRequest = newestRequest;
    if (newestRequest != null) {
      newestRequest.nextRequest = request;
    } else {
      oldestRequest = request;
    }
    newestRequest = request;
  }

  void removeRequest(R request) {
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
