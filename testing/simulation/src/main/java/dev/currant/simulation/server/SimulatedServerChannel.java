package dev.currant.simulation.server;

import dev.currant.simulation.tcp.TcpHost;
import dev.currant.simulation.tcp.TcpSocket;
import io.netty.channel.AbstractServerChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;

/** The listening socket of a host. It listens from its registration until it is closed. */
final class SimulatedServerChannel extends AbstractServerChannel {
  private final ChannelConfig config = new DefaultChannelConfig(this);
  private final TcpHost host;
  private boolean open = true;

  SimulatedServerChannel(TcpHost host) {
    this.host = host;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open;
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return loop instanceof SimulatedEventLoop;
  }

  @Override
  protected SocketAddress localAddress0() {
    return host.getAddress();
  }

  @Override
  protected void doBind(SocketAddress localAddress) {
    throw new UnsupportedOperationException("a simulated host has one fixed port");
  }

  @Override
  protected void doBeginRead() {
    SimulatedEventLoop loop = (SimulatedEventLoop) eventLoop();
    if (open && !loop.isShutdown()) {
      host.setAcceptor(socket -> loop.submitSocketEvent(() -> acceptSocket(socket)));
    }
  }

  @Override
  protected void doClose() {
    open = false;
    if (!eventLoop().isShutdown()) {
      host.setAcceptor(null);
    }
  }

  private void acceptSocket(TcpSocket socket) {
    if (open) {
      pipeline().fireChannelRead(new SimulatedChannel(host, socket));
    } else {
      socket.close();
    }
  }
}
