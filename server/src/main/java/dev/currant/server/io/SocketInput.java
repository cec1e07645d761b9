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
  private static final int NOT_STAGED = -1;

  private final Channel channel;
  private final IoThread thread;
  private final Connection connection;
  private @Nullable Socket directSocket;
  private boolean directInputEnded;
  private int stagedStart = NOT_STAGED;
  private int stagedEnd;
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

  /**
   * Puts the plaintext of the result at {@code index} into {@code buffer}, and announces it to the
   * handler. Returns the offset after it.
   */
  int stageDirectInput(SocketBatch receives, int index, byte[] buffer, int offset) {
    stagedStart = offset;
    stagedEnd = offset;
    try {
      stagedEnd += copyPlaintext(receives, index, buffer, offset);
      connection.getHandler().announceInput(buffer, stagedStart, stagedEnd);
    } catch (RuntimeException | Error failure) {
      channel.pipeline().fireExceptionCaught(failure);
    }
    return stagedEnd;
  }

  void prefetchAnnouncedRows() {
    connection.getHandler().prefetchAnnouncedRows();
  }

  /** Executes the result at {@code index} of {@code receives}, which may have been staged. */
  void receiveDirectInput(SocketBatch receives, int index, byte[] stagingBuffer) {
    int byteCount = receives.getResult(index);
    if (byteCount <= 0) {
      // The next poll reports an ended socket again, and Netty then handles it.
      directInputEnded = byteCount == SocketBatch.ENDED;
      return;
    }
    connection.beginSocketRead();
    try {
      if (stagedStart == NOT_STAGED) {
        passInput(thread.inputBuffer, 0, copyPlaintext(receives, index, thread.inputBuffer, 0));
      } else {
        int start = stagedStart;
        stagedStart = NOT_STAGED;
        passInput(stagingBuffer, start, stagedEnd - start);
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
            thread.inputBuffer,
            0,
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

  private int copyPlaintext(SocketBatch receives, int index, byte[] target, int offset) {
    return tlsSession == null
        ? receives.copyReceivedBytes(index, target, offset)
        : receives.decryptReceivedBytes(index, tlsSession, thread.getTlsBuffers(), target, offset);
  }

  /** {@code length} is 0 for an incomplete TLS record, or one without data. */
  private void passInput(byte[] buffer, int offset, int length) {
    if (length > 0) {
      connection.receiveInput(buffer, offset, length);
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
