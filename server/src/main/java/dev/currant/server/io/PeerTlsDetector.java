package dev.currant.server.io;

import dev.currant.server.security.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Tells forwarding nodes from clients on the client port: a node's first byte starts a TLS
 * handshake. It leaves the pipeline of a plaintext connection. Owned by the I/O thread.
 */
final class PeerTlsDetector extends ChannelInboundHandlerAdapter {
  private static final byte TLS_HANDSHAKE_RECORD = 0x16;

  private final PeerTls tls;
  private final Connection connection;
  private boolean detected;

  PeerTlsDetector(PeerTls tls, Connection connection) {
    this.tls = tls;
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    if (!detected) {
      if (data.getByte(data.readerIndex()) != TLS_HANDSHAKE_RECORD) {
        context.fireChannelRead(data);
        context.pipeline().remove(this);
        return;
      }
      detected = true;
      connection.expectEncryptedInput();
      context.pipeline().addAfter(context.name(), null, tls.createForwardingServer());
    }
    int byteCount = data.readableBytes();
    context.fireChannelRead(data);
    connection.observeSocketRead(byteCount);
  }
}
