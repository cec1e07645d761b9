package dev.currant.cluster.emulator;

import dev.currant.cluster.link.DirectedLink;
import dev.currant.server.config.Address;
import dev.currant.server.io.Transport;
import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Relays traffic between regions. Datagrams, client streams and peer streams run on separate
 * threads, so that a bulk transfer delays neither of the others. One thread calls the methods.
 */
public final class LinkEmulator implements AutoCloseable {
  private static final long STREAM_BUDGET_BYTES = 512 << 20;
  private static final long DATAGRAM_BUDGET_BYTES = 256 << 20;
  private static final int MAX_CONNECTIONS = 8_192;

  /** Traffic from region {@code source} to {@code listenAddress} goes to {@code targetAddress}. */
  public record Route(
      String source, String destination, Address listenAddress, Address targetAddress) {}

  private record Direction(String source, String destination) {}

  private final Map<Direction, Link> links = new LinkedHashMap<>();
  private final MemoryBudget streamBudget = new MemoryBudget(STREAM_BUDGET_BYTES);
  private final MemoryBudget datagramBudget = new MemoryBudget(DATAGRAM_BUDGET_BYTES);
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);
  private final EventLoopGroup datagramLoops;
  private final EventLoopGroup clientStreamLoops;
  private final EventLoopGroup peerStreamLoops;

  /** {@code directedLinks} has both directions of every link. */
  public LinkEmulator(List<DirectedLink> directedLinks) {
    for (DirectedLink link : directedLinks) {
      links.put(
          new Direction(link.source(), link.destination()),
          new Link(link.settings(), Ticker.systemTicker().nanoTime()));
    }
    int coreCount = Runtime.getRuntime().availableProcessors();
    datagramLoops = RelayTransport.createEventLoops("datagrams", Math.clamp(coreCount / 4, 1, 6));
    clientStreamLoops = RelayTransport.createEventLoops("clients", Math.clamp(coreCount / 8, 1, 4));
    peerStreamLoops = RelayTransport.createEventLoops("peers", Math.clamp(coreCount / 8, 1, 4));
  }

  /** Relays TCP. */
  public void addClientRoute(Route route) throws IOException {
    listenForStreams(route, clientStreamLoops);
  }

  /** Relays TCP and UDP. A datagram reaches the target from the route's listen address. */
  public void addPeerRoute(Route route) throws IOException {
    listenForStreams(route, peerStreamLoops);
    Link link = getLink(route.source(), route.destination());
    InetSocketAddress target = resolveAddress(route.targetAddress());
    Consumer<Channel> addRelay =
        channel ->
            channel
                .pipeline()
                .addLast(
                    new DatagramRelay(
                        channel, link, target, datagramBudget, new SplittableRandom()));
    bindRoute(
        RelayTransport.createDatagramBootstrap()
            .group(datagramLoops)
            .handler(createInitializer(addRelay)),
        route);
  }

  public void changeLink(DirectedLink link) {
    getLink(link.source(), link.destination())
        .changeSettings(link.settings(), Ticker.systemTicker().nanoTime());
  }

  public List<DirectedLink> listLinks() {
    return links.entrySet().stream()
        .map(
            entry ->
                new DirectedLink(
                    entry.getKey().source(),
                    entry.getKey().destination(),
                    entry.getValue().getSettings()))
        .toList();
  }

  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(datagramLoops, clientStreamLoops, peerStreamLoops)) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void listenForStreams(Route route, EventLoopGroup loops) throws IOException {
    StreamFlow.Path path =
        new StreamFlow.Path(
            getLink(route.source(), route.destination()),
            getLink(route.destination(), route.source()));
    InetSocketAddress target = resolveAddress(route.targetAddress());
    bindRoute(
        new ServerBootstrap()
            .group(loops)
            .channelFactory((ChannelFactory<ServerChannel>) Transport::createServerChannel)
            .childHandler(
                createInitializer(client -> acceptClient((SocketChannel) client, target, path))),
        route);
  }

  /** Runs on the client's event loop, where registration completes before it returns. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
  private void acceptClient(SocketChannel client, InetSocketAddress target, StreamFlow.Path path) {
    if (!connectionPermits.tryAcquire()) {
      client.close();
      return;
    }
    client.closeFuture().addListener(_ -> connectionPermits.release());
    SocketChannel server = Transport.createSocketChannel();
    client.eventLoop().register(server);
    new StreamRelay(client, server, target, path, streamBudget, new SplittableRandom())
        .startRelay();
  }

  private Link getLink(String source, String destination) {
    Link link = links.get(new Direction(source, destination));
    if (link == null) {
      throw new IllegalArgumentException(
          "there is no link from '%s' to '%s'".formatted(source, destination));
    }
    return link;
  }

  private static void bindRoute(AbstractBootstrap<?, ?> bootstrap, Route route) throws IOException {
    ChannelFuture binding =
        bootstrap.bind(resolveAddress(route.listenAddress())).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on " + route.listenAddress(), binding.cause());
    }
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        action.accept(channel);
      }
    };
  }

  private static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
