package dev.currant.storage.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class FrameConnectionTest {
  /** The JDK's TLS socket reads once more while it closes, for up to its read timeout. */
  @Test
  void closingDoesNotWaitForASilentPeer() throws IOException {
    AtomicInteger closeTimeoutMillis = new AtomicInteger();
    Socket socket =
        new Socket() {
          @Override
          public void close() throws IOException {
            closeTimeoutMillis.set(getSoTimeout());
            super.close();
          }
        };

    try (FrameConnection connection =
        new FrameConnection(
            socket,
            /* fingerprint= */ 0,
            /* shardIdentity= */ () -> 0,
            FeatureLevel.createFixed(FeatureLevel.NEWEST))) {
      connection.configureSocket(20_000);
    }

    assertThat(closeTimeoutMillis).hasValue(1);
  }
}
