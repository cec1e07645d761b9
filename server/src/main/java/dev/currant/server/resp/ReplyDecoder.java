package dev.currant.server.resp;

import dev.currant.protocol.resp.ReplyBuffer;
import dev.currant.protocol.resp.RespReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Decodes another node's RESP2 replies into {@link Reply} objects. */
public final class ReplyDecoder extends MessageToMessageDecoder<ByteBuf> {
  private final ReplyBuffer replies = new ReplyBuffer();

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    while (replies.readFrom(target -> copyBytes(input, target)) > 0) {
      for (RespReader reader = replies.pollReply(); reader != null; reader = replies.pollReply()) {
        output.add(Reply.readElement(reader, /* depth= */ 0));
      }
    }
  }

  private static int copyBytes(ByteBuf input, ByteBuffer target) {
    int byteCount = Math.min(input.readableBytes(), target.remaining());
    input.readBytes(target.limit(target.position() + byteCount));
    return byteCount;
  }
}
