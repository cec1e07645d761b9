package dev.currant.client.internal.topology;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.platform.Platform;
import dev.currant.client.internal.platform.TcpSocket;
import dev.currant.client.internal.transport.NodeChannel;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.routing.TimerWheel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks nodes for the topology, one after another. Owned by the topology thread. */
public final class TopologyFetcher {
  /** A smaller share would be too short for a TLS handshake, however many seeds answer. */
  private static final int MAX_TIMEOUT_SHARE_COUNT = 4;

  private static final int ORDERED_SEED_COUNT = 2;

  private final ClientSettings settings;
  private final Platform platform;
  private final TaskLoop loop;

  /** The connection of the one fetch that may be in progress. */
  private @Nullable TopologyExchange exchange;

  public TopologyFetcher(ClientSettings settings, Platform platform, TaskLoop loop) {
    this.settings = settings;
    this.platform = platform;
    this.loop = loop;
    loop.addStopAction(this::closeExchange);
  }

  /**
   * Tries each seed for its share of the remaining connect timeout, and at least a quarter of it.
   *
   * @param failureHandler is called if none returns a topology; the message gives each one's
   *     failure
   */
  public void fetchTopology(
      List<InetSocketAddress> seeds,
      @Nullable String region,
      Consumer<Topology> resultHandler,
      Consumer<CurrantException> failureHandler) {
    new Fetch(orderSeeds(seeds, region), region, resultHandler, failureHandler).tryNextAddress();
  }

  /**
   * The timeout covers only a dozen silent seeds, and those of a cut-off region or rack are usually
   * listed together, so later seeds are shuffled. Without a region, the order decides it.
   */
  private List<InetSocketAddress> orderSeeds(
      List<InetSocketAddress> seeds, @Nullable String region) {
    List<InetSocketAddress> ordered = new ArrayList<>(seeds);
    if (region != null && ordered.size() > ORDERED_SEED_COUNT) {
      Collections.shuffle(
          ordered.subList(ORDERED_SEED_COUNT, ordered.size()), platform.getRandom());
    }
    return ordered;
  }

  private void closeExchange() {
    if (exchange != null) {
      exchange.closeSocket();
      exchange = null;
    }
  }

  /** Its timer ends the attempt at the current address. */
  private final class Fetch extends TimerWheel.Timer implements TcpSocket.Handler {
    private final ArrayDeque<InetSocketAddress> addresses;
    private final @Nullable String region;
    private final Consumer<Topology> resultHandler;
    private final Consumer<CurrantException> failureHandler;
    private final long deadlineNanos =
        platform.getClock().getNanos() + settings.connectTimeout().toNanos();
    private final StringJoiner failures =
        new StringJoiner("; ", "no seed returned the topology: ", "");
    private ErrorCode code = ErrorCode.UNAVAILABLE;

    Fetch(
        List<InetSocketAddress> addresses,
        @Nullable String region,
        Consumer<Topology> resultHandler,
        Consumer<CurrantException> failureHandler) {
      this.addresses = new ArrayDeque<>(addresses);
      this.region = region;
      this.resultHandler = resultHandler;
      this.failureHandler = failureHandler;
    }

    void tryNextAddress() {
      long nowNanos = platform.getClock().getNanos();
      InetSocketAddress address = addresses.peek();
      if (address == null || nowNanos >= deadlineNanos) {
        failureHandler.accept(CurrantException.createForCode(code, failures.toString()));
        return;
      }
      int shareCount = Math.min(MAX_TIMEOUT_SHARE_COUNT, addresses.size());
      loop.timers.scheduleTimer(this, nowNanos + (deadlineNanos - nowNanos) / shareCount);
      InetSocketAddress resolved =
          platform.resolveAddress(address.getHostString(), address.getPort());
      try {
        // During a DNS outage, a node's earlier address is still usable.
        NodeChannel channel =
            new NodeChannel(
                settings, loop.thread, resolved.isUnresolved() ? address : resolved, this);
        exchange = new TopologyExchange(platform, channel, settings.login(), region);
      } catch (IOException exception) {
        failAttempt(exception.toString());
      }
    }

    @Override
    public void handleReadiness(boolean readable, boolean writable) {
      Topology topology = null;
      try {
        topology = Objects.requireNonNull(exchange).advanceExchange();
      } catch (IOException exception) {
        failAttempt(exception.toString());
      } catch (CurrantException error) {
        code = error.getCode();
        failAttempt(String.valueOf(error.getMessage()));
      }
      if (topology != null) {
        endAttempt();
        resultHandler.accept(topology);
      }
    }

    @Override
    public void handleTimer(long nowNanos) {
      failAttempt("timed out after its share of connectTimeout");
    }

    private void failAttempt(String failure) {
      endAttempt();
      InetSocketAddress address = addresses.remove();
      failures.add(address.getHostString() + ":" + address.getPort() + ": " + failure);
      tryNextAddress();
    }

    private void endAttempt() {
      loop.timers.cancelTimer(this);
      closeExchange();
    }
  }
}
