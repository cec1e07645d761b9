package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.UpdateResult;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import dev.currant.protocol.resp.UpdateCommand;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An atomic update. */
public final class UpdateRequest<T extends @Nullable Object>
    extends KeyWriteRequest<UpdateResult<T>> {
  private UpdateCommand<T> command;

  /** A node orders an update among its connection's writes only if it has no request id. */
  public UpdateRequest(
      Admission admission,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      UpdateCommand<T> command,
      long randomId) {
    super(admission, session, options, key, (int) command.getOperandBytes());
    this.command = command;
    this.requestId = group.isOrdered() ? 0 : randomId;
  }

  @Override
  public Operation getOperation() {
    return Operation.UPDATE;
  }

  @Override
  int getArgumentCount() {
    return command.getArgumentCount();
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    command.encodeCommand(writer, key);
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    result = new UpdateResult<>(command.decoder().readResult(reader), readVersionAndToken(reader));
    return null;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    // A connection may still refer to this finished request; it must not retain the operands.
    command = new UpdateCommand<>(command.name(), List.of(), command.decoder());
    super.completeCall(error);
  }
}
