package dev.currant.storage.peer;

import dev.currant.core.spi.RowBatch;
import dev.currant.core.spi.RowBatchTransport;
import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends batches over connections that exist only while there are batches. Thread-safe. */
final class TcpRowBatchTransport implements RowBatchTransport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TcpRowBatchTransport.class);

  /** With Linux's default buffers, one connection moves about 50 MB/s at a 70 ms round trip. */
  private static final int CONNECTIONS_PER_PEER = 4;

  private static final int MAX_QUEUED_BATCH_COUNT = 4_096;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** The replica has stopped waiting for a batch of this age. */
  private static final long MAX_QUEUE_NANOS = 2_000_000_000L;

  /** Closes a connection that is idle, or blocked because its peer is frozen or cut off. */
  private static final long PROGRESS_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long RETRY_DELAY_NANOS = 100_000_000;

  /** {@code startOffset} is the size of the earlier transfers since the queue was last empty. */
  private record Transfer(long stagingId, RowBatch rows, long queuedNanos, long startOffset) {}

  private final StorageThreads threads;
  private final PeerSockets sockets;
  private final OpenConnections connections;

  /** Guarded by this. */
  private final Map<Integer, BlockingDeque<Transfer>> queueByPeer = new HashMap<>();

  TcpRowBatchTransport(PeerNetwork network, StorageThreads threads) {
    this.threads = threads;
    this.sockets = network.sockets();
    this.connections = new OpenConnections(network);
    threads.startThread("batch-timeouts", this::runTimeoutLoop);
  }

  @Override
  public synchronized void sendBatch(int replicaIndex, long stagingId, RowBatch rows) {
    BlockingDeque<Transfer> queue = queueByPeer.computeIfAbsent(replicaIndex, this::startSenders);
    Transfer first = queue.peekFirst();
    Transfer last = queue.peekLast();
    long offset = last == null ? 0 : last.startOffset + last.rows.getSizeBytes();
    if (first == null || offset - first.startOffset < MAX_QUEUED_BYTES) {
      var _ = queue.offer(new Transfer(stagingId, rows, System.nanoTime(), offset));
    }
  }

  /** Call it after the threads were asked to stop. */
  @Override
  public synchronized void close() {
    connections.close();
    Transfer wakeUp = new Transfer(0, new RowBatch(0), 0, 0);
    for (BlockingDeque<Transfer> queue : queueByPeer.values()) {
      queue.clear();
      queue.addAll(Collections.nCopies(CONNECTIONS_PER_PEER, wakeUp));
    }
  }

  private BlockingDeque<Transfer> startSenders(int replicaIndex) {
    BlockingDeque<Transfer> queue = new LinkedBlockingDeque<>(MAX_QUEUED_BATCH_COUNT);
    for (int count = 0; count < CONNECTIONS_PER_PEER; count++) {
      threads.startThread("batch-sender", () -> new Sender(replicaIndex).sendTransfers(queue));
    }
    return queue;
  }

  private void runTimeoutLoop() throws IOException {
    while (threads.sleepUnlessStopping(PROGRESS_TIMEOUT_NANOS / 5)) {
      connections.closeStalledConnections(PROGRESS_TIMEOUT_NANOS);
    }
  }

  /** One thread and its connection. */
  private final class Sender {
    private final int replicaIndex;
    private @Nullable FrameConnection connection;
    private String connectionIdentity = "";
    private ByteBuffer frame = FrameConnection.allocateFrame(0);

    Sender(int replicaIndex) {
      this.replicaIndex = replicaIndex;
    }

    void sendTransfers(BlockingDeque<Transfer> queue) throws IOException {
      try {
        while (!threads.isStopping()) {
          sendTransfer(queue.take());
        }
      } catch (InterruptedException error) {
        throw StorageThreads.restoreInterrupt();
      }
    }

    private void sendTransfer(Transfer transfer) throws IOException {
      while (!threads.isStopping() && System.nanoTime() - transfer.queuedNanos < MAX_QUEUE_NANOS) {
        try {
          if (connection == null || !connectionIdentity.equals(sockets.getIdentity())) {
            // The timeout closes an earlier connection, once its batches have arrived.
            connection = null;
            connectionIdentity = sockets.getIdentity();
            connection = connections.connectToPeer(replicaIndex);
          }
          frame = FrameConnection.reuseFrame(frame, Long.BYTES + transfer.rows.getEncodedBytes());
          transfer.rows.encodeTo(frame.putLong(transfer.stagingId));
          connection.sendFrame(FrameType.BATCH, frame);
          return;
        } catch (IOException error) {
          LOG.debug("Cannot send a batch to replica {}", replicaIndex, error);
          if (connection == null) {
            threads.sleepUnlessStopping(RETRY_DELAY_NANOS);
          } else {
            connections.closeConnection(connection);
            connection = null;
          }
        }
      }
    }
  }
}
