package dev.currant.bench.distributed;

import dev.currant.server.config.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The hub's connections: for each load process, one for its clock and one for its data. */
final class HubConnections implements AutoCloseable {
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(5);

  private final SortedMap<Integer, Channel> clockChannels = new TreeMap<>();
  private final SortedMap<Integer, Channel> dataChannels = new TreeMap<>();

  /** Listens on {@code address} until every process of {@code plan} has joined. */
  void acceptProcesses(DistributedPlan plan, Address address) throws IOException {
    int fingerprint = plan.computeFingerprint();
    long deadlineNanos = System.nanoTime() + Channel.JOIN_TIMEOUT.toNanos();
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(address.host(), address.port()), 2 * plan.processCount());
      while (clockChannels.size() + dataChannels.size() < 2 * plan.processCount()) {
        listener.setSoTimeout((int) Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000));
        addConnection(new Channel(listener.accept()), fingerprint);
      }
    } catch (SocketTimeoutException exception) {
      throw new IOException(
          "after %d minutes, only the load processes %s of %d have joined"
              .formatted(
                  Channel.JOIN_TIMEOUT.toMinutes(), dataChannels.keySet(), plan.processCount()),
          exception);
    } catch (SocketException exception) {
      throw new IOException("cannot listen on --hub " + address + ": " + exception, exception);
    }
  }

  List<Channel> listClockChannels() {
    return List.copyOf(clockChannels.values());
  }

  /** Returns the channels in the order of the process indexes. */
  List<Channel> listDataChannels() {
    return List.copyOf(dataChannels.values());
  }

  @Override
  public void close() throws IOException {
    for (Channel channel : dataChannels.values()) {
      channel.close();
    }
    for (Channel channel : clockChannels.values()) {
      channel.close();
    }
  }

  private void addConnection(Channel channel, int fingerprint) throws IOException {
    Channel.Hello hello;
    try {
      channel.setReadTimeout(HELLO_TIMEOUT);
      hello = channel.receiveHello();
      channel.setReadTimeout(Channel.SILENCE_TIMEOUT);
    } catch (IOException _) {
      // Some other program has connected, which is no reason to end the run.
      channel.close();
      return;
    }
    SortedMap<Integer, Channel> channels = hello.isForClock() ? clockChannels : dataChannels;
    if (hello.fingerprint() != fingerprint || channels.containsKey(hello.processIndex())) {
      channel.close();
      throw new IllegalArgumentException(
          hello.fingerprint() != fingerprint
              ? "load process %d has another scenario or other options than the hub"
                  .formatted(hello.processIndex())
              : "two load processes have --process-index " + hello.processIndex());
    }
    channels.put(hello.processIndex(), channel);
  }
}
