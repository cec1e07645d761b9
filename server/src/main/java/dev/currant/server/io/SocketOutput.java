package dev.currant.server.io;

import dev.currant.server.resp.RespWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** Sends a connection's replies and counts the bytes that its socket has not yet accepted. */
final class SocketOutput {
  /** A large reply is sent in chunks, so that a slow reader's progress shows. */
  static final int CHUNK_BYTES = 128 << 10;

  private final Channel channel;
  private final MemoryBudget budget;
  private final Runnable progressListener;
  private long unsentBytes;

  SocketOutput(Channel channel, MemoryBudget budget, Runnable progressListener) {
    this.channel = channel;
    this.budget = budget;
    this.progressListener = progressListener;
  }

  boolean isEmpty() {
    return unsentBytes == 0;
  }

  /**
   * Returns true if the connection must not read further commands for now. The share is large while
   * memory is free, because many clients send a whole pipeline before they read any reply.
   */
  boolean isFull() {
    return unsentBytes > 0
        && (unsentBytes > budget.getLimitBytes() / 4 || budget.isUnderPressure());
  }

  /** Sends and clears the bytes of {@code writer}; returns false if the budget overflowed. */
  boolean sendBytes(RespWriter writer) {
    boolean withinBudget = true;
    for (int offset = 0; offset < writer.getSize() && withinBudget && channel.isActive(); ) {
      int length = Math.min(CHUNK_BYTES, writer.getSize() - offset);
      ByteBuf chunk = channel.alloc().directBuffer(length, length);
      ChannelFuture future =
          channel.writeAndFlush(chunk.writeBytes(writer.getBuffer(), offset, length));
      offset += length;
      if (!future.isDone()) {
        chargeBytes(length);
        var _ =
            future.addListener(
                _ -> {
                  chargeBytes(-length);
                  progressListener.run();
                });
        withinBudget = budget.hasRoom(0);
      }
    }
    writer.clearBytes();
    return withinBudget;
  }

  private void chargeBytes(long byteCount) {
    unsentBytes += byteCount;
    budget.chargeBytes(byteCount);
  }
}
