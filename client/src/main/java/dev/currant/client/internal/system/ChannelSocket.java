package dev.currant.client.internal.system;

import dev.currant.client.internal.platform.TcpSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;

/** A socket that is registered with a selector. */
final class ChannelSocket implements TcpSocket {
  private final SocketChannel channel = SocketChannel.open();
  private final SelectionKey key;

  ChannelSocket(Selector selector, InetSocketAddress address, TcpSocket.Handler handler)
      throws IOException {
    try {
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      int operations = channel.connect(address) ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT;
      key = channel.register(selector, operations, handler);
    } catch (IOException | UnsupportedAddressTypeException exception) {
      channel.close();
      throw exception instanceof IOException failure
          ? failure
          : new IOException(
              "this JVM does not support the address family of " + address, exception);
    }
  }

  @Override
  public boolean finishConnect() throws IOException {
    return channel.finishConnect();
  }

  @Override
  public void updateInterest(boolean hasOutput) {
    key.interestOps(SelectionKey.OP_READ | (hasOutput ? SelectionKey.OP_WRITE : 0));
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    return channel.read(target);
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    return channel.write(source);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
