package dev.currant.client.internal.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.internal.platform.IoThread;
import dev.currant.client.internal.platform.TcpSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SelectorThreadTest {
  private final SystemPlatform clock = new SystemPlatform();
  private final List<TcpSocket> sockets = new ArrayList<>();
  private final List<String> events = new ArrayList<>();

  /** Bug 1111. The failure of one connection closes the others to its node. */
  @Test
  void skipsAReadySocketThatAnotherHandlerHasClosed() throws Exception {
    SelectorThread thread = new SelectorThread("test-io", clock);
    try (ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      for (int count = 0; count < 2; count++) {
        sockets.add(
            thread.openSocket(
                (InetSocketAddress) server.getLocalSocketAddress(),
                (readable, writable) -> closeSockets()));
        // The selector reports a closed socket only if it has an error, such as this reset.
        try (Socket accepted = server.accept()) {
          accepted.setSoLinger(true, 0);
        }
      }
      thread.startTask(new SingleIteration());
      thread.awaitStop();
    }

    assertThat(events).containsExactly("ready", "iteration", "stop");
  }

  private void closeSockets() {
    events.add("ready");
    try {
      for (TcpSocket socket : sockets) {
        socket.close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private final class SingleIteration implements IoThread.Task {
    @Override
    public long getNextIterationNanos() {
      return clock.getNanos();
    }

    @Override
    public boolean isPacing() {
      return false;
    }

    @Override
    public void runIteration() {
      events.add("iteration");
    }

    @Override
    public boolean isStopping() {
      return events.contains("iteration");
    }

    @Override
    public void handleStop() {
      events.add("stop");
    }
  }
}
