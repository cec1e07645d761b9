package dev.currant.server.io;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.server.security.ClientTls;
import dev.currant.server.security.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/**
 * Tells plaintext clients, TLS clients and forwarding nodes apart on the client port, by the first
 * byte and the ClientHello. It leaves the pipeline of a client's connection, which then takes
 * {@link DirectIo}. Owned by the I/O thread.
 */
final class TlsDetector extends ChannelInboundHandlerAdapter {
  static final byte TLS_HANDSHAKE_RECORD = 0x16;
  private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;

  private final ListenerTls tls;
  private final Connection connection;
  private final SocketInput input;
  private boolean detected;

  TlsDetector(ListenerTls tls, Connection connection, SocketInput input) {
    this.input = input;
    this.tls = tls;
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    if (!detected) {
      if (data.getByte(data.readerIndex()) != TLS_HANDSHAKE_RECORD) {
        receivePlaintext(context, data);
        return;
      }
      detected = true;
      input.expectEncryptedInput();
      context.pipeline().addAfter(context.name(), null, new HandshakeSelector());
    }
    int byteCount = data.readableBytes();
    context.fireChannelRead(data);
    connection.observeSocketRead(byteCount);
  }

  private void receivePlaintext(ChannelHandlerContext context, ByteBuf data) {
    ClientTls clientTls = tls.clientTls();
    if (clientTls != null && clientTls.isRequired()) {
      data.release();
      connection.closeAfterReplies();
      ClientListener.refuseConnection(context.channel(), ErrorCode.ERR, ErrorDetails.TLS_REQUIRED);
    } else {
      context.fireChannelRead(data);
    }
    context.pipeline().remove(this);
  }

  private final class HandshakeSelector extends SslClientHelloHandler<Boolean> {
    HandshakeSelector() {
      super(MAX_CLIENT_HELLO_BYTES);
    }

    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable ByteBuf clientHello) {
      return context
          .executor()
          .newSucceededFuture(clientHello != null && PeerTls.isForwardingHello(clientHello));
    }

    @Override
    protected void onLookupComplete(ChannelHandlerContext context, Future<Boolean> isPeer)
        throws GeneralSecurityException {
      ClientTls clientTls = tls.clientTls();
      if (!isPeer.isSuccess()) {
        var _ = context.close();
      } else if (clientTls == null || isPeer.getNow()) {
        context.pipeline().replace(this, null, createPeerHandler());
      } else {
        context.pipeline().replace(this, null, createClientHandshake(context, clientTls));
      }
    }

    private SslHandler createPeerHandler() {
      SslHandler handler = tls.peerTls().createForwardingServer();
      var _ =
          handler
              .handshakeFuture()
              .addListener(
                  _ -> {
                    if (PeerTls.hasVerifiedPeer(handler)) {
                      tls.authenticateNode(connection, handler.engine().getSession());
                    } else {
                      connection.reportRefusal();
                      connection.closeImmediately();
                    }
                  });
      return handler;
    }

    private TlsHandshake createClientHandshake(ChannelHandlerContext context, ClientTls clientTls)
        throws GeneralSecurityException {
      return new TlsHandshake(
          clientTls.createSession(),
          tls.clientHandshakeExecutor(),
          connection.getOutput()::sendRawBytes,
          session -> {
            context.pipeline().remove(TlsDetector.this);
            input.startTlsSession(session);
          });
    }
  }
}
