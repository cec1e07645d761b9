package dev.currant.server.request;

import dev.currant.core.api.RequestCallback;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import dev.currant.server.io.ReplyQueue;
import java.util.SequencedMap;

/** Asks the local replica what its gate would do with a read. Never forwarded. */
public final class ExplainRequest extends BarrierReply
    implements RequestCallback<SequencedMap<String, String>> {
  private static final int ESTIMATED_REPLY_BYTES = 2048;

  private final Dispatcher dispatcher;
  private final RequestSettings settings;
  private final byte[] key;

  public ExplainRequest(
      ReplyQueue queue, Dispatcher dispatcher, RequestSettings settings, byte[] key) {
    super(queue);
    this.dispatcher = dispatcher;
    this.settings = settings.copySettings();
    this.key = key;
  }

  @Override
  protected long getSizeBytes() {
    return (long) ESTIMATED_REPLY_BYTES + key.length;
  }

  @Override
  protected void startRequest() {
    int slot = Slots.computeSlot(key);
    dispatcher.shard.beginPipeline();
    LocalReplicaView replica = dispatcher.shard.getServingView();
    if (replica == null || !replica.slots().canRead(slot)) {
      completeError(ErrorCode.UNAVAILABLE, dispatcher.shard.describeRefusal(slot));
    } else {
      replica.reader().explainRead(key, slot, dispatcher.shard.prepareOptions(settings), this);
    }
  }

  @Override
  public void onSuccess(SequencedMap<String, String> fields) {
    completeWith(writer -> writer.writeMap(fields));
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    completeError(code, message);
  }
}
