package dev.currant.simulation.tcp;

import dev.currant.simulation.network.Network;
import dev.currant.simulation.runtime.SimulationContext;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** The hosts of a run, by IP address. Each host listens on at most one port. */
public final class TcpNetwork {
  final SimulationContext context;
  final Network links;
  final int windowBytes;
  final int maxSegmentBytes;
  private final Map<String, TcpHost> hostsByAddress = new HashMap<>();

  /**
   * Creates a network without hosts.
   *
   * @param windowBytes the most bytes that a socket has accepted and its peer has not read
   * @param maxSegmentBytes a longer write arrives in several parts
   */
  public TcpNetwork(
      SimulationContext context, Network links, int windowBytes, int maxSegmentBytes) {
    this.context = context;
    this.links = links;
    this.windowBytes = windowBytes;
    this.maxSegmentBytes = maxSegmentBytes;
  }

  /** Adds a host that shares the links of the node with {@code linkIndex}. */
  public TcpHost addHost(int linkIndex) {
    int hostIndex = hostsByAddress.size();
    TcpHost host =
        new TcpHost(this, "10.0." + hostIndex / 250 + "." + (1 + hostIndex % 250), linkIndex);
    hostsByAddress.put(host.getAddress().getHostString(), host);
    return host;
  }

  /** Starts to connect. The socket's listener runs once that has succeeded or failed. */
  public TcpSocket connect(TcpHost source, InetSocketAddress address) {
    TcpHost target = hostsByAddress.get(address.getHostString());
    if (target == null) {
      throw new IllegalArgumentException("no simulated host has the address " + address);
    }
    return TcpSocket.openConnection(this, source, target);
  }
}
