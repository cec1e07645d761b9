package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.RespWriter;
import java.util.function.Consumer;

/**
 * The reply to a command that inspects state, and so starts after all earlier untagged commands.
 * Owned by the connection's I/O thread.
 */
public abstract class BarrierReply extends PendingReply {
  private Consumer<RespWriter> replyEncoder = _ -> {};

  protected BarrierReply(ReplyQueue queue) {
    super(queue);
  }

  @Override
  protected final boolean isBarrier() {
    return true;
  }

  @Override
  protected final void writeReply(RespWriter writer) {
    replyEncoder.accept(writer);
  }

  protected final void completeWith(Consumer<RespWriter> encoder) {
    replyEncoder = encoder;
    completeReply();
  }

  protected void completeError(ErrorCode code, String detail) {
    completeWith(writer -> writer.writeError(code, detail));
  }
}
