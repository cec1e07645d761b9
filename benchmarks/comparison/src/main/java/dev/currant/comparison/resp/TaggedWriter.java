package dev.currant.comparison.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.resp.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjLongConsumer;

/**
 * Keeps a fixed number of tagged writes in flight on one connection. It does not back off after a
 * refusal, and closes the connection after the last reply.
 */
public final class TaggedWriter extends SimpleChannelInboundHandler<Reply> {
  public static final String SUCCESS = "saved";

  private static final int KEY_COUNT = 200_000;

  /**
   * The load of one connection.
   *
   * @param batchSize how many replies must arrive before further writes are sent
   */
  public record Load(int windowSize, int batchSize, int valueBytes, long endNanos) {}

  private final Load load;
  private final byte[] encodedValue;
  private final ObjLongConsumer<String> latencyRecorder;
  private int inFlightCount;

  /** {@code latencyRecorder} gets {@link #SUCCESS} or the error code, and nanoseconds. */
  public TaggedWriter(Load load, ObjLongConsumer<String> latencyRecorder) {
    this.load = load;
    this.encodedValue = encodeArgument("v".repeat(load.valueBytes)).getBytes(US_ASCII);
    this.latencyRecorder = latencyRecorder;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    fillWindow(context);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Reply reply) {
    inFlightCount--;
    long sendNanos = Long.parseLong(reply.getElement(0).getText());
    ErrorCode code = reply.getElement(1).getErrorCode();
    latencyRecorder.accept(code == null ? SUCCESS : code.name(), System.nanoTime() - sendNanos);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (System.nanoTime() - load.endNanos < 0) {
      fillWindow(context);
    } else if (inFlightCount == 0) {
      var _ = context.close();
    }
  }

  /** The tag is the send time. */
  private void fillWindow(ChannelHandlerContext context) {
    if (load.windowSize - inFlightCount < load.batchSize) {
      return;
    }
    String tag = encodeArgument(Long.toString(System.nanoTime()));
    byte[] prefix = ("*5\r\n$3\r\nTAG\r\n" + tag + "$4\r\nCSET\r\n").getBytes(US_ASCII);
    ByteBuf output = context.alloc().buffer();
    for (; inFlightCount < load.windowSize; inFlightCount++) {
      String key = encodeArgument("overload:" + ThreadLocalRandom.current().nextInt(KEY_COUNT));
      output.writeBytes(prefix).writeBytes(key.getBytes(US_ASCII)).writeBytes(encodedValue);
    }
    var _ = context.writeAndFlush(output);
  }

  private static String encodeArgument(String text) {
    return "$" + text.length() + "\r\n" + text + "\r\n";
  }
}
