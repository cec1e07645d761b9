package dev.currant.bench.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import org.HdrHistogram.Histogram;

/** The items in flight to one {@link Responder}. One thread owns it. */
final class ResponderConnection implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private record Batch(long sentNanos, long endItemCount) {}

  final InetSocketAddress address;
  final Histogram roundTripMicros = new Histogram(2);

  private final SocketChannel channel = SocketChannel.open();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);
  private final ArrayDeque<Runnable> replyActions = new ArrayDeque<>();
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long sentItemCount;
  private long answeredItemCount;
  private long writtenBytes;
  private long receivedBytes;

  ResponderConnection(InetSocketAddress address, Selector selector) throws IOException {
    this.address = address;
    try {
      channel.socket().connect(address, CONNECT_TIMEOUT_MILLIS);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    } catch (IOException exception) {
      channel.close();
      throw new IOException("cannot connect to responder " + address + ": " + exception, exception);
    }
  }

  void enqueueItem(Runnable replyAction) {
    replyActions.add(replyAction);
  }

  boolean hasUnansweredItems() {
    return !replyActions.isEmpty();
  }

  /** Bytes that the socket does not accept are sent by the next call. */
  void sendItems(long nowNanos) throws IOException {
    long itemCount = answeredItemCount + replyActions.size();
    if (itemCount > sentItemCount) {
      sentItemCount = itemCount;
      batches.add(new Batch(nowNanos, itemCount));
    }
    long unwrittenBytes = itemCount * Responder.REQUEST_BYTES_PER_ITEM - writtenBytes;
    if (unwrittenBytes > 0) {
      writtenBytes +=
          channel.write(buffer.clear().limit((int) Math.min(buffer.capacity(), unwrittenBytes)));
    }
  }

  void receiveReplies() throws IOException {
    if (channel.read(buffer.clear()) < 0) {
      throw new IOException(
          "responder " + address + " closed the connection; give it a longer --duration-s");
    }
    receivedBytes += buffer.position();
    while (answeredItemCount < receivedBytes / Responder.REPLY_BYTES_PER_ITEM) {
      if (++answeredItemCount > sentItemCount) {
        throw new IOException(address + " is not a responder: it sent more bytes than requested");
      }
      replyActions.remove().run();
      if (batches.element().endItemCount() == answeredItemCount) {
        roundTripMicros.recordValue((System.nanoTime() - batches.remove().sentNanos()) / 1000);
      }
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
