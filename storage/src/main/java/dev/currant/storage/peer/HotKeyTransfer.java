package dev.currant.storage.peer;

import dev.currant.storage.cache.KeySource;
import dev.currant.storage.peer.FrameConnection.Frame;
import dev.currant.storage.rows.CachedRowStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of the transfer that tells a recovering node which keys a donor's clients read. */
final class HotKeyTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(HotKeyTransfer.class);

  private HotKeyTransfer() {}

  static void sendKeys(CachedRowStore rowStore, RowSender sender) throws IOException {
    rowStore.visitHotKeys(
        key -> {
          sender.reserveRow(Character.BYTES + key.length).putChar((char) key.length).put(key);
          return true;
        });
    sender.finishRows(0);
  }

  /** A failure costs only cache misses, so it is not thrown. */
  static void receiveKeys(OpenConnections connections, int donorIndex, KeySource.Visitor visitor) {
    try (FrameConnection connection = connections.connectToPeer(donorIndex)) {
      connection.sendNumbers(FrameType.HOT_KEYS_REQUEST);
      for (Frame frame = connection.receiveFrame();
          frame.type() != FrameType.END;
          frame = connection.receiveFrame()) {
        ByteBuffer keys = frame.requireType(FrameType.HOT_KEYS).position(Long.BYTES);
        while (keys.hasRemaining()) {
          byte[] key = new byte[keys.getChar()];
          keys.get(key);
          if (!visitor.visitKey(key)) {
            return;
          }
        }
      }
    } catch (IOException | RuntimeException error) {
      LOG.info("Replica {} did not list its hot keys: {}", donorIndex, error.toString());
    }
  }
}
