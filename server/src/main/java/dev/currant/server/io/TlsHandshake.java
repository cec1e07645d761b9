package dev.currant.server.io;

import dev.currant.server.security.TlsSession;
import dev.currant.server.security.TlsSession.HandshakeState;
import dev.currant.server.security.TlsSession.HandshakeStep;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's TLS handshake on other threads, so that the I/O thread only moves its bytes. It
 * leaves the pipeline when the handshake is complete. Owned by the I/O thread.
 */
final class TlsHandshake extends ChannelInboundHandlerAdapter {
  private final TlsSession session;
  private final Executor executor;
  private final Consumer<byte[]> output;
  private final Consumer<TlsSession> completionListener;
  private final ByteArrayOutputStream queuedInput = new ByteArrayOutputStream();

  /** While this is true, only the step may use {@link #session}. */
  private boolean isStepRunning;

  private boolean hasInputEnded;

  /** {@code completionListener} takes over the session, which is otherwise closed here. */
  TlsHandshake(
      TlsSession session,
      Executor executor,
      Consumer<byte[]> output,
      Consumer<TlsSession> completionListener) {
    this.session = session;
    this.executor = executor;
    this.output = output;
    this.completionListener = completionListener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    queuedInput.writeBytes(ByteBufUtil.getBytes(data));
    data.release();
    if (isStepRunning) {
      context.channel().config().setAutoRead(false);
    } else if (context.channel().isActive()) {
      startStep(context);
    }
  }

  /** A client can send its last handshake message, its commands and its FIN together. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && isStepRunning) {
      hasInputEnded = true;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!isStepRunning) {
      session.close();
    }
    context.fireChannelInactive();
  }

  private void startStep(ChannelHandlerContext context) {
    byte[] input = queuedInput.toByteArray();
    queuedInput.reset();
    try {
      var _ =
          CompletableFuture.supplyAsync(
                  () -> context.channel().isActive() ? session.continueHandshake(input) : null,
                  executor)
              .whenCompleteAsync(
                  (step, failure) -> completeStep(context, step, failure), context.executor());
      isStepRunning = true;
    } catch (RejectedExecutionException _) {
      var _ = context.close();
    }
  }

  private void completeStep(
      ChannelHandlerContext context, @Nullable HandshakeStep step, @Nullable Throwable failure) {
    if (failure != null) {
      context.fireExceptionCaught(failure);
    } else if (step != null) {
      output.accept(step.output());
    }
    isStepRunning = false;
    if (step == null || step.state() == HandshakeState.FAILED || !context.channel().isActive()) {
      session.close();
      var _ = context.close();
      return;
    }
    context.channel().config().setAutoRead(true);
    if (step.state() == HandshakeState.COMPLETE) {
      context.pipeline().remove(this);
      completionListener.accept(session);
      ByteBuf records = Unpooled.wrappedBuffer(step.unusedInput(), queuedInput.toByteArray());
      if (records.isReadable()) {
        context.fireChannelRead(records);
      }
    } else if (queuedInput.size() > 0) {
      startStep(context);
    }
    if (hasInputEnded && !isStepRunning) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }
}
