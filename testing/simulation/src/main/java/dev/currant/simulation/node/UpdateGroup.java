package dev.currant.simulation.node;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import java.util.List;
import java.util.Objects;

/** Updates of one key that are submitted together. Each callback gets its update's version. */
record UpdateGroup(List<Request> requests, List<RequestCallback<Long>> callbacks)
    implements RequestCallback<List<UpdateReply>> {
  int getKeyIndex() {
    return requests.getFirst().getKeyIndex();
  }

  List<Update> listUpdates() {
    return requests.stream().map(request -> Objects.requireNonNull(request.getUpdate())).toList();
  }

  @Override
  public void onSuccess(List<UpdateReply> replies) {
    for (int index = 0; index < requests.size(); index++) {
      requests.get(index).receiveUpdateReply(replies.get(index));
      callbacks.get(index).onSuccess(replies.get(index).version());
    }
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    callbacks.forEach(callback -> callback.onFailure(code, message));
  }
}
