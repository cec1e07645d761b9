package dev.currant.server.io;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Provides the TCP sockets with which a node connects to other nodes. Thread-safe. */
public interface Connector {
  /** Uses the operating system's sockets and name service. */
  Connector SYSTEM =
      new Connector() {
        @Override
        public void resolveAddress(String host, int port, Consumer<InetSocketAddress> callback) {
          Thread.startVirtualThread(() -> callback.accept(new InetSocketAddress(host, port)));
        }

        @Override
        public Channel createChannel() {
          Channel channel = Transport.createSocketChannel();
          // The target drops this node's writes when the connection ends. A reset tells it at once,
          // also if this process is killed, whereas a FIN waits behind all unsent data.
          channel.config().setOption(ChannelOption.SO_LINGER, 0);
          Transport.enableKeepalive(channel);
          return channel;
        }
      };

  /** Does not block. {@code callback} runs on any thread, with an unresolved address on failure. */
  void resolveAddress(String host, int port, Consumer<InetSocketAddress> callback);

  /** Returns a channel that is neither registered nor connected. */
  Channel createChannel();
}
