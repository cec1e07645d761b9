package dev.currant.storage.peer;

import dev.currant.storage.io.StorageThreads;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the latest message of a move to each voter of the other shard, over connections that exist
 * only while there are messages. Thread-safe.
 */
final class MoveMessenger implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MoveMessenger.class);
  private static final long IDLE_TIMEOUT_MILLIS = 500;

  private record Receiver(int shardIndex, int voterIndex) {}

  private final IntFunction<PeerNetwork> shardNetworks;
  private final StorageThreads threads;
  private final Map<Receiver, Sender> senders = new ConcurrentHashMap<>();

  MoveMessenger(IntFunction<PeerNetwork> shardNetworks, StorageThreads threads) {
    this.shardNetworks = shardNetworks;
    this.threads = threads;
  }

  /** Replaces any unsent message to the same voter. */
  void sendMessage(int shardIndex, int voterIndex, byte[] message) {
    BlockingQueue<byte[]> queue =
        senders.computeIfAbsent(new Receiver(shardIndex, voterIndex), this::startSender).queue;
    queue.clear();
    queue.add(message);
  }

  @Override
  public void close() {
    senders.values().forEach(sender -> sender.connections.close());
  }

  private Sender startSender(Receiver receiver) {
    Sender sender = new Sender(receiver);
    threads.startThread("move-messages", sender::sendMessages);
    return sender;
  }

  /** One connection. After a failure, the next message starts another sender. */
  private final class Sender {
    final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();
    final OpenConnections connections;
    private final Receiver receiver;

    Sender(Receiver receiver) {
      this.receiver = receiver;
      this.connections = new OpenConnections(shardNetworks.apply(receiver.shardIndex));
    }

    void sendMessages() throws IOException {
      try (connections) {
        FrameConnection connection = connections.connectToPeer(receiver.voterIndex);
        threads.startThread("move-heartbeats", () -> closeAfterSilence(connection));
        for (byte[] message;
            (message = queue.poll(IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) != null; ) {
          connection.sendFrame(
              FrameType.MOVE_MESSAGE, FrameConnection.allocateFrame(message.length).put(message));
        }
      } catch (IOException | IndexOutOfBoundsException error) {
        // The topology can lack the other shard for a while.
        LOG.debug("Cannot send a message to {}", receiver, error);
      } catch (InterruptedException error) {
        throw StorageThreads.restoreInterrupt();
      } finally {
        senders.remove(receiver);
      }
    }

    /** A write to a frozen or unreachable receiver would succeed for minutes. */
    private void closeAfterSilence(FrameConnection connection) {
      try (connection) {
        connection.receiveFrame();
      } catch (IOException error) {
        LOG.debug("The connection to {} ended", receiver, error);
      }
    }
  }
}
