package dev.currant.client.internal.topology;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.ClientSettings;
import dev.currant.client.internal.loop.MonotonicClock;
import dev.currant.client.internal.resp.ReplyBuffer;
import dev.currant.client.internal.resp.RespReader;
import dev.currant.client.internal.resp.RespWriter;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Asks nodes for the topology over short blocking connections, which an interrupt ends. */
public final class TopologyFetcher {
  /** A smaller share would be too short for a TLS handshake, however many seeds answer. */
  private static final int MAX_TIMEOUT_SHARE_COUNT = 4;

  private static final int ORDERED_SEED_COUNT = 2;

  private final ClientSettings settings;
  private final MonotonicClock clock;

  public TopologyFetcher(ClientSettings settings, MonotonicClock clock) {
    this.settings = settings;
    this.clock = clock;
  }

  /**
   * Tries each seed for its share of the remaining connect timeout, and at least a quarter of it.
   *
   * @throws CurrantException if none returns a topology; the message gives each one's failure
   */
  public Topology fetchTopology(List<InetSocketAddress> seeds, @Nullable String region) {
    List<InetSocketAddress> addresses = orderSeeds(seeds, region);
    long deadlineNanos = clock.getNanos() + settings.connectTimeout().toNanos();
    StringJoiner failures = new StringJoiner("; ", "no seed returned the topology: ", "");
    ErrorCode code = ErrorCode.UNAVAILABLE;
    for (int index = 0; index < addresses.size() && clock.getNanos() < deadlineNanos; index++) {
      InetSocketAddress address = addresses.get(index);
      String prefix = address.getHostString() + ":" + address.getPort() + ": ";
      long nowNanos = clock.getNanos();
      long timeoutNanos =
          (deadlineNanos - nowNanos) / Math.min(MAX_TIMEOUT_SHARE_COUNT, addresses.size() - index);
      try {
        return fetchFromNode(address, region, nowNanos + timeoutNanos);
      } catch (IOException exception) {
        failures.add(prefix + exception);
      } catch (CurrantException error) {
        failures.add(prefix + error.getMessage());
        code = error.getCode();
      }
    }
    throw CurrantException.createForCode(code, failures.toString());
  }

  /**
   * The timeout covers only a dozen silent seeds, and those of a cut-off region or rack are usually
   * listed together, so later seeds are shuffled. Without a region, the order decides it.
   */
  private static List<InetSocketAddress> orderSeeds(
      List<InetSocketAddress> seeds, @Nullable String region) {
    List<InetSocketAddress> ordered = new ArrayList<>(seeds);
    if (region != null && ordered.size() > ORDERED_SEED_COUNT) {
      Collections.shuffle(ordered.subList(ORDERED_SEED_COUNT, ordered.size()));
    }
    return ordered;
  }

  private Topology fetchFromNode(
      InetSocketAddress address, @Nullable String region, long deadlineNanos) throws IOException {
    InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    if (resolved.isUnresolved()) {
      // During a DNS outage, a node's earlier address is still usable.
      resolved = address;
    }
    settings.checkPasswordProtection(resolved);
    try (SocketChannel channel = SocketChannel.open()) {
      Socket socket = channel.socket();
      socket.connect(resolved, getRemainingMillis(deadlineNanos));
      if (settings.tlsConnector() != null) {
        socket.setSoTimeout(getRemainingMillis(deadlineNanos));
        socket = settings.tlsConnector().secureSocket(socket, address.getHostString());
      }
      ReplyBuffer replies = new ReplyBuffer();
      if (settings.password() != null) {
        socket.getOutputStream().write(RespWriter.encodeCommand("AUTH", settings.password()));
        // After a wrong password, TOPOLOGY fails with NOAUTH.
        CurrantException error = awaitReply(socket, replies, deadlineNanos).pollError();
        if (error != null
            && String.valueOf(error.getMessage()).endsWith(ErrorDetails.TLS_REQUIRED)) {
          throw error;
        }
      }
      String localRegion =
          region != null
              ? region
              : requestTopology(socket, replies, deadlineNanos, "TOPOLOGY").localRegion;
      return requestTopology(
          socket, replies, deadlineNanos, "TOPOLOGY", localRegion, "READREPLICAS");
    }
  }

  private Topology requestTopology(
      Socket socket, ReplyBuffer replies, long deadlineNanos, String... command)
      throws IOException {
    socket.getOutputStream().write(RespWriter.encodeCommand(command));
    RespReader reader = awaitReply(socket, replies, deadlineNanos);
    CurrantException error = reader.pollError();
    if (error != null) {
      throw error;
    }
    return new Topology(reader);
  }

  private RespReader awaitReply(Socket socket, ReplyBuffer replies, long deadlineNanos)
      throws IOException {
    // Only the socket's stream honors SO_TIMEOUT; the channel's own read does not.
    ReadableByteChannel input = Channels.newChannel(socket.getInputStream());
    RespReader reader = replies.pollReply();
    while (reader == null) {
      socket.setSoTimeout(getRemainingMillis(deadlineNanos));
      replies.readFrom(input);
      reader = replies.pollReply();
    }
    return reader;
  }

  private int getRemainingMillis(long deadlineNanos) throws SocketTimeoutException {
    long remainingMillis = MonotonicClock.convertToMillis(deadlineNanos - clock.getNanos());
    if (remainingMillis <= 0) {
      throw new SocketTimeoutException("connectTimeout elapsed");
    }
    return (int) remainingMillis;
  }
}
