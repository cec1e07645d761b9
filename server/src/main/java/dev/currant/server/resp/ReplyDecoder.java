package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes another node's RESP2 replies into {@link Reply} objects. */
public final class ReplyDecoder extends ByteToMessageDecoder {
  private static final int MAX_LINE_BYTES = 64 << 10;
  private static final int MAX_DEPTH = 8;

  private record OpenArray(int length, List<Reply> elements) {}

  private final ArrayDeque<OpenArray> openArrays = new ArrayDeque<>();

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int start = input.readerIndex();
    int lineLength = input.bytesBefore((byte) '\n') - 1;
    if (lineLength < 1) {
      requireValid(lineLength == -2 && input.readableBytes() < MAX_LINE_BYTES);
      return;
    }
    int nextPosition = start + lineLength + 2;
    Reply reply = null;
    switch (input.getByte(start)) {
      case '$' -> {
        int length = parseLength(input, start, lineLength);
        if (length >= 0 && nextPosition + length + 2 > input.writerIndex()) {
          return;
        }
        reply =
            Reply.createString(
                length < 0 ? null : ByteBufUtil.getBytes(input, nextPosition, length));
        nextPosition += length < 0 ? 0 : length + 2;
      }
      case '*' -> {
        int length = parseLength(input, start, lineLength);
        requireValid(length >= 0 && openArrays.size() < MAX_DEPTH);
        openArrays.push(new OpenArray(length, new ArrayList<>()));
      }
      case ':' ->
          reply = Reply.createInteger(ByteBufUtil.getBytes(input, start + 1, lineLength - 1));
      case '+' ->
          reply = Reply.createString(ByteBufUtil.getBytes(input, start + 1, lineLength - 1));
      case '-' ->
          reply = parseError(input.toString(start + 1, lineLength - 1, StandardCharsets.UTF_8));
      default -> requireValid(false);
    }
    input.readerIndex(nextPosition);
    addElement(reply, output);
  }

  /** Adds {@code element}, if any, to the innermost array, and closes the arrays that are full. */
  private void addElement(@Nullable Reply element, List<Object> output) {
    Reply completed = element;
    for (OpenArray array = openArrays.peek(); array != null; array = openArrays.peek()) {
      if (completed != null) {
        array.elements().add(completed);
      }
      if (array.elements().size() < array.length()) {
        return;
      }
      completed = Reply.createArray(openArrays.pop().elements());
    }
    output.add(completed);
  }

  private static int parseLength(ByteBuf input, int start, int lineLength) {
    if (input.getByte(start + 1) == '-') {
      return -1;
    }
    int length = 0;
    for (int index = start + 1; index < start + lineLength; index++) {
      int digit = input.getByte(index) - '0';
      length = 10 * length + digit;
      requireValid(digit >= 0 && digit <= 9 && length <= Limits.MAX_VALUE_BYTES);
    }
    return length;
  }

  private static Reply parseError(String text) {
    for (ErrorCode code : ErrorCode.values()) {
      if (text.startsWith(code.name() + " ")) {
        return Reply.createError(code, text.substring(code.name().length() + 1));
      }
    }
    return Reply.createError(ErrorCode.ERR, text);
  }

  private static void requireValid(boolean valid) {
    if (!valid) {
      throw new DecoderException("malformed RESP2 reply");
    }
  }
}
