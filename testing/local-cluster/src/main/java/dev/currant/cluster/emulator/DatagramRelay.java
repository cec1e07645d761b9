package dev.currant.cluster.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * Forwards the datagrams that arrive on one port to one target, in order. Owned by the channel's
 * event loop.
 */
final class DatagramRelay extends SimpleChannelInboundHandler<DatagramPacket> {
  /** The payload of a UDP datagram in a 1,500-byte IPv4 packet. */
  static final int MAX_PAYLOAD_BYTES = 1_472;

  /** The length of the queue before a bandwidth cap; the tail is dropped. */
  static final long MAX_QUEUE_NANOS = 50_000_000;

  private static final int HEADER_BYTES = 28;

  private record DelayedDatagram(ByteBuf payload, long dueNanos) {}

  private final Channel channel;
  private final Link link;
  private final InetSocketAddress target;
  private final MemoryBudget budget;
  private final RandomGenerator random;
  private final LossModel lossModel;
  private final DeadlineTimer timer;
  private final ArrayDeque<DelayedDatagram> inFlight = new ArrayDeque<>();

  DatagramRelay(
      Channel channel,
      Link link,
      InetSocketAddress target,
      MemoryBudget budget,
      RandomGenerator random) {
    this.channel = channel;
    this.link = link;
    this.target = target;
    this.budget = budget;
    this.random = random;
    this.lossModel = new LossModel(random);
    this.timer = new DeadlineTimer(channel.eventLoop(), this::deliverDueDatagrams);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    int size = packet.content().readableBytes();
    if (size > MAX_PAYLOAD_BYTES || link.isCut() || budget.isExhausted()) {
      return;
    }
    long departureNanos =
        link.reserveTransmission(size + HEADER_BYTES, timer.getNowNanos(), MAX_QUEUE_NANOS);
    if (departureNanos == Link.DROPPED || lossModel.sampleLoss(link.getSettings())) {
      return;
    }
    // A copy, because the packet is a slice that would pin the buffer of a whole batch.
    ByteBuf payload = context.alloc().directBuffer(size).writeBytes(packet.content());
    budget.acquireBytes(size + MemoryBudget.PACKET_OVERHEAD_BYTES);
    inFlight.add(new DelayedDatagram(payload, departureNanos + link.sampleDelayNanos(random)));
    timer.scheduleRun(inFlight.getFirst().dueNanos());
  }

  /** A failed send is a lost datagram; the socket stays usable. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    System.err.println("datagram relay to " + target + ": " + cause);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
  private void deliverDueDatagrams() {
    long nowNanos = timer.getNowNanos();
    while (!inFlight.isEmpty() && inFlight.getFirst().dueNanos() <= nowNanos) {
      ByteBuf payload = inFlight.removeFirst().payload();
      budget.releaseBytes(payload.readableBytes() + MemoryBudget.PACKET_OVERHEAD_BYTES);
      if (link.isCut()) {
        payload.release();
      } else {
        channel.write(new DatagramPacket(payload, target), channel.voidPromise());
      }
    }
    channel.flush();
    if (!inFlight.isEmpty()) {
      timer.scheduleRun(inFlight.getFirst().dueNanos());
    }
  }
}
