package dev.currant.client;

import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** A CGET. */
final class ReadRequest extends SingleKeyRequest<ReadResult> {
  private static final byte[] CGET = RespWriter.encodeArguments("CGET");

  ReadRequest(ShardRouter router, SessionTokens session, RequestOptions options, byte[] key) {
    super(router, session, options, key, 0);
  }

  @Override
  boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 2;
  }

  @Override
  void encodeCommand(RespWriter writer) {
    writer.writeEncoded(CGET);
    writer.writeArgument(key);
  }

  @Override
  @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(5);
    result = reader.readItem();
    reader.readTokenInto(getShardToken());
    return null;
  }
}
