package dev.currant.bench.network;

import dev.currant.bench.runtime.TaskGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Replaces a node in a network check: it answers each item with as many bytes as a node would. */
public final class Responder implements AutoCloseable {
  static final int REQUEST_BYTES_PER_ITEM = 64;
  static final int REPLY_BYTES_PER_ITEM = 256;

  private static final int REPLY_TO_REQUEST_RATIO = REPLY_BYTES_PER_ITEM / REQUEST_BYTES_PER_ITEM;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int ACCEPT_BACKLOG = 1024;

  private final ServerSocketChannel listener = ServerSocketChannel.open();
  private final TaskGroup tasks = new TaskGroup();

  public Responder(InetSocketAddress address) throws IOException {
    try {
      listener.socket().bind(address, ACCEPT_BACKLOG);
    } catch (IOException exception) {
      close();
      throw new IOException("cannot listen on " + address + ": " + exception, exception);
    }
    var _ = tasks.startTask(this::acceptConnections);
  }

  InetSocketAddress getAddress() throws IOException {
    return (InetSocketAddress) listener.getLocalAddress();
  }

  @Override
  public void close() throws IOException {
    tasks.close();
    listener.close();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      SocketChannel channel = listener.accept();
      var _ = tasks.startTask(() -> answerRequests(channel));
    }
  }

  private static void answerRequests(SocketChannel channel) throws IOException {
    try (channel) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      ByteBuffer request = ByteBuffer.allocateDirect(BUFFER_BYTES);
      ByteBuffer reply = ByteBuffer.allocateDirect(BUFFER_BYTES * REPLY_TO_REQUEST_RATIO);
      while (channel.read(request.clear()) >= 0) {
        reply.clear().limit(request.position() * REPLY_TO_REQUEST_RATIO);
        while (reply.hasRemaining()) {
          channel.write(reply);
        }
      }
    }
  }
}
