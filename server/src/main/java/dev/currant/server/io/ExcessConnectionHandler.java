package dev.currant.server.io;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.security.ClientTls;
import dev.currant.server.security.TlsSession;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a connection past {@code max_connections} at a node with client TLS. The error goes out
 * in the client's own protocol, after its first command, so that no unread input resets the
 * connection. Owned by the accepting thread.
 */
final class ExcessConnectionHandler extends ChannelInboundHandlerAdapter {
  /** Bounds the descriptors and handshakes of refusals. Further connections are just closed. */
  static final int MAX_CONNECTION_COUNT = 64;

  private static final long TIMEOUT_MILLIS = 2_000;

  private final ClientTls tls;
  private final Executor handshakeExecutor;
  private final byte[] errorReply;
  private @Nullable TlsSession session;
  private boolean hasInput;
  private boolean hasReplied;

  ExcessConnectionHandler(ClientTls tls, Executor handshakeExecutor, String errorDetail) {
    this.tls = tls;
    this.handshakeExecutor = handshakeExecutor;
    this.errorReply = ClientListener.encodeError(ErrorCode.BUSY, errorDetail);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeAction =
        () -> {
          var _ = context.close();
        };
    var timeout = context.executor().schedule(closeAction, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws GeneralSecurityException, SSLException {
    ByteBuf data = (ByteBuf) message;
    boolean startsHandshake =
        !hasInput && data.getByte(data.readerIndex()) == TlsDetector.TLS_HANDSHAKE_RECORD;
    hasInput = true;
    if (startsHandshake) {
      TlsHandshake handshake =
          new TlsHandshake(
              tls.createSession(),
              handshakeExecutor,
              bytes -> {
                var _ = context.writeAndFlush(Unpooled.wrappedBuffer(bytes));
              },
              completed -> session = completed);
      context.pipeline().addFirst(handshake).fireChannelRead(data);
      return;
    }
    data.release();
    if (hasReplied) {
      return;
    }
    hasReplied = true;
    if (session == null) {
      ClientListener.sendAndClose(context.channel(), errorReply);
    } else {
      ClientListener.sendAndClose(
          context.channel(), encryptReply(session), session.createClosingAlert());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (session != null) {
      session.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private byte[] encryptReply(TlsSession established) throws SSLException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment target =
          arena.allocate(errorReply.length + TlsSession.MAX_ENCRYPTION_EXCESS_BYTES);
      int length =
          established.encryptBytes(
              arena.allocateFrom(ValueLayout.JAVA_BYTE, errorReply), errorReply.length, target);
      return target.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE);
    }
  }
}
