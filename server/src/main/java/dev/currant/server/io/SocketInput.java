package dev.currant.server.io;

import dev.currant.server.security.TlsSession;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a socket's bytes and events to its {@link Connection}, from Netty's pipeline or from
 * {@link DirectIo}. Owned by the connection's I/O thread.
 */
final class SocketInput extends ChannelDuplexHandler {
  private static final Logger LOG = LoggerFactory.getLogger(SocketInput.class);

  private final Channel channel;
  private final IoThread thread;
  private final Connection connection;
  private @Nullable Socket directSocket;
  private boolean directInputEnded;
  private @Nullable TlsSession tlsSession;

  /** Whether an earlier handler takes the socket's bytes, and reports the size of its reads. */
  private boolean hasTlsHandler;

  SocketInput(Channel channel, IoThread thread, Connection connection) {
    this.channel = channel;
    this.thread = thread;
    this.connection = connection;
  }

  /** Decrypted input hides the size of socket reads, so the caller reports them from now on. */
  void expectEncryptedInput() {
    hasTlsHandler = true;
    connection.getAbandonmentDetector().expectEncryptedInput();
  }

  /** Takes over {@code session}, and gets the socket's bytes from now on. */
  void startTlsSession(TlsSession session) {
    hasTlsHandler = false;
    tlsSession = session;
    connection.getOutput().setTlsSession(session);
    startDirectIo();
  }

  boolean acceptsDirectInput() {
    return !connection.isPaused() && !directInputEnded && channel.isActive();
  }

  /** Executes the result at {@code index} of {@code receives}. */
  void receiveDirectInput(SocketBatch receives, int index) {
    int byteCount = receives.getResult(index);
    if (byteCount <= 0) {
      // The next poll reports an ended socket again, and Netty then handles it.
      directInputEnded = byteCount == SocketBatch.ENDED;
      return;
    }
    connection.beginSocketRead();
    try {
      if (tlsSession == null) {
        receives.copyReceivedBytes(index, thread.inputBuffer);
        passInput(byteCount);
      } else {
        passInput(
            receives.decryptReceivedBytes(
                index, tlsSession, thread.getTlsBuffers(), thread.inputBuffer));
      }
      connection.sendImmediateReplies();
      connection.observeSocketRead(byteCount);
    } catch (RuntimeException | Error failure) {
      channel.pipeline().fireExceptionCaught(failure);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    thread.connections.add(connection);
    connection.requestTicks();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    thread.connections.remove(connection);
    if (directSocket != null) {
      thread.directIo.removeInput(directSocket, this);
    }
    connection.discardInput();
    if (tlsSession != null) {
      tlsSession.close();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    connection.getOutput().sendClosingAlert();
    var _ = context.close(promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    int byteCount = data.readableBytes();
    connection.beginSocketRead();
    try {
      while (data.isReadable()) {
        int length = Math.min(data.readableBytes(), IoThread.READ_BYTES);
        data.readBytes(thread.inputBuffer, 0, length);
        passInput(
            tlsSession == null
                ? length
                : thread.getTlsBuffers().decryptInPlace(tlsSession, thread.inputBuffer, length));
      }
      connection.sendImmediateReplies();
      if (!hasTlsHandler) {
        connection.observeSocketRead(byteCount);
        startDirectIo();
      }
    } catch (RuntimeException | Error failure) {
      channel.pipeline().fireExceptionCaught(failure);
    } finally {
      data.release();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      connection.getAbandonmentDetector().checkSocket();
      connection.closeWhenIdle();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException
        || (tlsSession != null && cause instanceof UncheckedIOException)
        || cause instanceof DecoderException)) {
      LOG.error("closing the connection from {}", channel.remoteAddress(), cause);
    }
    // The writer is shared: another connection must not send this one's partial output.
    thread.getWriter().clearBytes();
    connection.closeImmediately();
  }

  /** {@code length} is 0 for an incomplete TLS record, or one without data. */
  private void passInput(int length) {
    if (length > 0) {
      connection.receiveInput(length);
    }
  }

  private void startDirectIo() {
    if (directSocket == null
        && channel.isActive()
        && channel instanceof UnixChannel unixChannel
        && unixChannel.fd() instanceof Socket socket) {
      directSocket = socket;
      thread.directIo.addInput(socket, this);
      connection.getOutput().setDirectSocket(socket);
    }
  }
}
