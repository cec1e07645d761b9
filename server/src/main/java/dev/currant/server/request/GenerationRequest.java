package dev.currant.server.request;

import dev.currant.core.api.RequestCallback;
import dev.currant.protocol.ErrorCode;
import dev.currant.server.io.ReplyQueue;

/**
 * {@code GENERATION}: returns the generation of this node's shard once the replica is known to be
 * current, which a member of an earlier generation never is. Owned by the connection's I/O thread.
 */
public final class GenerationRequest extends BarrierReply {
  private static final int ESTIMATED_BYTES = 1 << 10;

  private final Dispatcher dispatcher;
  private final RequestSettings settings;

  public GenerationRequest(ReplyQueue queue, Dispatcher dispatcher, RequestSettings settings) {
    super(queue);
    this.dispatcher = dispatcher;
    this.settings = settings.copySettings();
  }

  @Override
  protected long getSizeBytes() {
    return ESTIMATED_BYTES;
  }

  @Override
  protected void startRequest() {
    dispatcher.shard.beginPipeline();
    LocalReplicaView replica = dispatcher.shard.getServingView();
    if (replica == null) {
      completeError(ErrorCode.UNAVAILABLE, "this node is not serving from its own copy");
      return;
    }
    replica
        .reader()
        .awaitCurrentShard(
            dispatcher.shard.copyOptions(settings, settings.options.timeoutNanos),
            new RequestCallback<>() {
              @Override
              public void onSuccess(Long sessionClock) {
                String text = replica.instance().replica().getGeneration().formatText();
                completeWith(writer -> writer.writeBulk(text));
              }

              @Override
              public void onFailure(ErrorCode code, String message) {
                completeError(code, message);
              }
            });
  }
}
