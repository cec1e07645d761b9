package dev.currant.simulation.network;

import dev.currant.core.spi.PeerTransport;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import java.util.Arrays;
import java.util.function.Consumer;

/** The links between all nodes. A region's clients share the links of its voter. */
public final class Network {
  private final SimulationContext context;
  private final NetworkProfile profile;
  private final Link[][] links;

  /** {@code delayNanos[from][to]} is a one-way delay; the diagonal applies within a region. */
  public Network(SimulationContext context, NetworkProfile profile, long[][] delayNanos) {
    this.context = context;
    this.profile = profile;
    this.links = new Link[delayNanos.length][];
    Arrays.setAll(
        links, from -> Arrays.stream(delayNanos[from]).mapToObj(Link::new).toArray(Link[]::new));
  }

  public Link getLink(int fromIndex, int toIndex) {
    return links[fromIndex][toIndex];
  }

  /** Returns whether a TCP connection between the regions makes progress. */
  public boolean isConnected(int regionIndex, int otherRegionIndex) {
    return links[regionIndex][otherRegionIndex].cutCount == 0
        && links[otherRegionIndex][regionIndex].cutCount == 0;
  }

  /** Returns the one-way delay of one message, jitter included. */
  public long drawDelayNanos(int fromIndex, int toIndex) {
    long delayNanos =
        links[fromIndex][toIndex].delayNanos + links[fromIndex][toIndex].extraDelayNanos;
    return delayNanos + context.drawUpTo(fromIndex == toIndex ? delayNanos : profile.jitterNanos());
  }

  /** Hands a copy of {@code packet} to {@code receiver} zero, one or two times. */
  public void sendDatagram(
      int fromIndex, int toIndex, byte[] packet, int length, Consumer<byte[]> receiver) {
    if (length > PeerTransport.MAX_PACKET_BYTES || fromIndex == toIndex) {
      throw new IllegalArgumentException(
          "replica %d sent %d bytes to replica %d".formatted(fromIndex, length, toIndex));
    }
    context.trace().recordValue(length);
    links[fromIndex][toIndex].packetCount++;
    links[fromIndex][toIndex].byteCount += length;
    if (length > links[fromIndex][toIndex].maxPacketBytes || drawLoss(links[fromIndex][toIndex])) {
      return;
    }
    byte[] payload = Arrays.copyOf(packet, length);
    Runnable delivery = () -> receiver.accept(payload);
    long delayNanos = drawDelayNanos(fromIndex, toIndex);
    if (context.drawBoolean(profile.duplicateProbability())) {
      context.events().scheduleAfter(delayNanos + drawReorderNanos(), delivery);
    }
    if (context.drawBoolean(profile.reorderProbability())) {
      delayNanos += drawReorderNanos();
    }
    context.events().scheduleAfter(delayNanos, delivery);
  }

  private boolean drawLoss(Link link) {
    if (link.cutCount > 0 || context.drawBoolean(link.extraLossPermille / 1000.0)) {
      return true;
    }
    if (profile.burstNanos() == 0 || profile.lossProbability() == 0) {
      return context.drawBoolean(profile.lossProbability());
    }
    while (link.burstEndNanos <= context.getNowNanos()) {
      double meanIntervalNanos = profile.burstNanos() / 2.0 / profile.lossProbability();
      link.burstStartNanos =
          link.burstEndNanos + (long) (context.random().nextExponential() * meanIntervalNanos);
      link.burstEndNanos = link.burstStartNanos + context.drawUpTo(profile.burstNanos());
    }
    return link.burstStartNanos <= context.getNowNanos();
  }

  private long drawReorderNanos() {
    return Durations.drawLogUniform(
        context.random(), 100 * Durations.MICROSECOND, profile.maxReorderNanos());
  }
}
