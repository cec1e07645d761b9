package dev.currant.comparison.resp;

import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.Measurement;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.HdrHistogram.Histogram;

/** The connections that one thread of the driver serves, and their counts. */
final class DriverThread implements AutoCloseable {
  private static final int REPLY_TIMEOUT_MILLIS = 30_000;
  private static final int MIN_INPUT_BYTES = 64 << 10;

  final Histogram latencyMicros = Measurement.createHistogram();
  long itemCount;
  long errorCount;
  String lastError = "";

  private final Selector selector = Selector.open();
  private final List<Connection> connections = new ArrayList<>();
  private final IntSupplier keys;
  private long endNanos;
  private int activeCount;

  DriverThread(IntSupplier keys) throws IOException {
    this.keys = keys;
  }

  void addConnection(InetSocketAddress address, Dataset dataset, RespWorkload workload)
      throws IOException {
    connections.add(new Connection(SocketChannel.open(address), dataset, workload));
  }

  /** Sends batches until {@code endNanos} or the end of the keys, and awaits their replies. */
  void runBatches(long endNanos) throws IOException {
    this.endNanos = endNanos;
    activeCount = connections.size();
    for (Connection connection : connections) {
      connection.startBatch(System.nanoTime());
    }
    while (activeCount > 0) {
      if (selector.select(REPLY_TIMEOUT_MILLIS) == 0) {
        throw new SocketTimeoutException("no reply within " + REPLY_TIMEOUT_MILLIS + " ms");
      }
      for (SelectionKey key : selector.selectedKeys()) {
        ((Connection) key.attachment()).handleReadiness();
      }
      selector.selectedKeys().clear();
    }
  }

  @Override
  public void close() throws IOException {
    for (Connection connection : connections) {
      connection.channel.close();
    }
    selector.close();
  }

  private final class Connection {
    private final SocketChannel channel;
    private final SelectionKey key;
    private final CommandPipeline batch;
    private final ByteBuffer input;
    private ByteBuffer output = ByteBuffer.allocate(0);
    private long sendNanos;

    Connection(SocketChannel channel, Dataset dataset, RespWorkload workload) throws IOException {
      this.channel = channel;
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(selector, SelectionKey.OP_READ, this);
      batch = new CommandPipeline(dataset, workload);
      input = ByteBuffer.allocate(MIN_INPUT_BYTES + dataset.getMaxValueBytes());
    }

    void startBatch(long nowNanos) throws IOException {
      if (nowNanos - endNanos < 0) {
        output = batch.encodeCommands(keys);
      }
      if (output.hasRemaining()) {
        sendNanos = nowNanos;
        writeCommands();
      } else {
        activeCount--;
      }
    }

    void handleReadiness() throws IOException {
      if (output.hasRemaining()) {
        writeCommands();
      }
      int byteCount = channel.read(input);
      if (byteCount < 0) {
        throw new EOFException("the server closed a connection");
      }
      int checkedBytes = batch.checkReplies(input.array(), input.position());
      input.flip().position(checkedBytes).compact();
      if (byteCount > 0 && batch.isComplete()) {
        long nowNanos = System.nanoTime();
        boolean failed = batch.getFailedItemCount() > 0;
        latencyMicros.recordValue(
            failed ? Measurement.FAILED_MICROS : (nowNanos - sendNanos) / 1000);
        itemCount += batch.getItemCount();
        errorCount += batch.getFailedItemCount();
        lastError = failed ? batch.getLastError() : lastError;
        startBatch(nowNanos);
      }
    }

    private void writeCommands() throws IOException {
      channel.write(output);
      key.interestOps(SelectionKey.OP_READ | (output.hasRemaining() ? SelectionKey.OP_WRITE : 0));
    }
  }
}
