package dev.currant.cluster.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a relayed TCP connection. Bytes pass from the send queue through the link to the
 * sink, and count against the window until their acknowledgement has returned. A full window stops
 * reading from the source. Owned by the connection's event loop.
 */
final class StreamFlow {
  /** How a stream ends. The end travels like data, behind all data. */
  enum End {
    FIN,
    RESET
  }

  /** Each flow may buffer this much in each stage even if the shared budget is exhausted. */
  private static final int GUARANTEED_BYTES = 64 << 10;

  /** An empty payload stands for the end of the stream. */
  private record Transmission(ByteBuf payload, TcpSender.Burst burst) {}

  private record Acknowledgement(int chargedBytes, long arrivalNanos) {}

  private final Channel source;
  private final Channel sink;
  private final Link link;
  private final Link reverseLink;
  private final MemoryBudget budget;
  private final Consumer<End> endListener;
  private final TcpSender sender;
  private final DeadlineTimer timer;
  private final ArrayDeque<ByteBuf> sendQueue = new ArrayDeque<>();
  private final ArrayDeque<Transmission> inFlight = new ArrayDeque<>();
  private final ArrayDeque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private long queuedBytes;
  private long unacknowledgedBytes;
  private long openNanos = Long.MAX_VALUE;
  private @Nullable End end;
  private boolean isEndDelivered;
  private boolean isDiscarding;
  private boolean isAwaitingRestore;

  /** The two directions between a pair of regions, as seen by one sender. */
  record Path(Link link, Link reverseLink) {
    Path reversePath() {
      return new Path(reverseLink, link);
    }
  }

  /** {@code endListener} is called when the end has arrived and all data is written to the sink. */
  StreamFlow(
      Channel source,
      Channel sink,
      Path path,
      MemoryBudget budget,
      RandomGenerator random,
      Consumer<End> endListener) {
    this.source = source;
    this.sink = sink;
    this.link = path.link();
    this.reverseLink = path.reverseLink();
    this.budget = budget;
    this.endListener = endListener;
    this.sender = new TcpSender(link, reverseLink, random);
    this.timer = new DeadlineTimer(source.eventLoop(), this::advanceFlow);
  }

  /** Allows sending from {@code startNanos} on, when the handshake is complete at this side. */
  void openFlow(long startNanos) {
    openNanos = startNanos;
    advanceFlow();
  }

  /** Takes ownership of {@code data}, which is not empty. */
  void enqueueData(ByteBuf data) {
    if (isDiscarding) {
      data.release();
      return;
    }
    ByteBuf compactData = data;
    if (data.readableBytes() < data.capacity() / 2) {
      compactData = data.copy();
      data.release();
    }
    sendQueue.add(compactData);
    queuedBytes += compactData.readableBytes();
    advanceFlow();
  }

  /** Ends the stream. A RESET may follow a FIN; nothing else follows an end. */
  void enqueueEnd(End newEnd) {
    if (!isDiscarding && end != End.RESET && end != newEnd) {
      end = newEnd;
      sendQueue.add(Unpooled.EMPTY_BUFFER);
      advanceFlow();
    }
  }

  /** Returns whether the stream has ended with a FIN that the sink has received. */
  boolean isFinished() {
    return isEndDelivered && end == End.FIN;
  }

  /** Frees all buffers and drops later data, because the sink is closed. */
  void discardFlow() {
    isDiscarding = true;
    timer.cancelRun();
    sendQueue.forEach(ByteBuf::release);
    sendQueue.clear();
    inFlight.forEach(transmission -> transmission.payload().release());
    inFlight.clear();
    acknowledgements.clear();
    budget.releaseBytes(unacknowledgedBytes);
    unacknowledgedBytes = 0;
    source.config().setAutoRead(true);
  }

  private void advanceFlow() {
    if (isDiscarding) {
      return;
    }
    long nowNanos = timer.getNowNanos();
    receiveAcknowledgements(nowNanos);
    if (link.isCut()) {
      awaitRestore(link);
    } else {
      sendBursts(nowNanos);
      deliverTransmissions(nowNanos);
      awaitAcknowledgement();
    }
    source.config().setAutoRead(isDiscarding || queuedBytes < GUARANTEED_BYTES);
  }

  private void receiveAcknowledgements(long nowNanos) {
    while (!acknowledgements.isEmpty()
        && !reverseLink.isCut()
        && getNextAcknowledgementNanos() <= nowNanos) {
      int chargedBytes = acknowledgements.removeFirst().chargedBytes();
      unacknowledgedBytes -= chargedBytes;
      budget.releaseBytes(chargedBytes);
    }
  }

  private void sendBursts(long nowNanos) {
    while (!sendQueue.isEmpty() && openNanos != Long.MAX_VALUE) {
      long readyNanos = Math.max(openNanos, sender.getNextSendNanos());
      if (readyNanos > nowNanos) {
        timer.scheduleRun(readyNanos);
        return;
      }
      if (isWindowFull()) {
        return;
      }
      ByteBuf data = sendQueue.getFirst();
      TcpSender.Burst burst = sender.sendBurst(data.readableBytes(), nowNanos);
      boolean isWhole = burst.byteCount() == data.readableBytes();
      ByteBuf payload =
          isWhole ? sendQueue.removeFirst() : data.readRetainedSlice(burst.byteCount());
      inFlight.add(new Transmission(payload, burst));
      queuedBytes -= burst.byteCount();
      unacknowledgedBytes += computeChargedBytes(burst);
      budget.acquireBytes(computeChargedBytes(burst));
    }
  }

  private boolean isWindowFull() {
    return unacknowledgedBytes >= GUARANTEED_BYTES
        && (unacknowledgedBytes >= sender.computeWindowBytes() || budget.isExhausted());
  }

  /** Delivery is in order, so a lost segment holds back all that follow it. */
  private void deliverTransmissions(long nowNanos) {
    boolean needsFlush = false;
    while (!inFlight.isEmpty()) {
      long arrivalNanos =
          Math.max(inFlight.getFirst().burst().getArrivalNanos(), link.getEarliestArrivalNanos());
      if (arrivalNanos > nowNanos) {
        timer.scheduleRun(arrivalNanos);
        break;
      }
      Transmission transmission = inFlight.removeFirst();
      sink.write(transmission.payload()).addListener(_ -> completeDelivery(transmission.burst()));
      needsFlush = true;
    }
    if (needsFlush) {
      sink.flush();
    }
  }

  /** Called when the sink's socket has taken the bytes, so a slow reader closes the window. */
  private void completeDelivery(TcpSender.Burst burst) {
    if (isDiscarding) {
      return;
    }
    long arrivalNanos = timer.getNowNanos() + reverseLink.getDelayNanos();
    acknowledgements.add(new Acknowledgement(computeChargedBytes(burst), arrivalNanos));
    if (burst.byteCount() == 0 && end != null && sendQueue.isEmpty() && inFlight.isEmpty()) {
      isEndDelivered = true;
      endListener.accept(end);
    } else {
      awaitAcknowledgement();
    }
  }

  /** Small flows need no timer: they process their acknowledgements at their next send. */
  private void awaitAcknowledgement() {
    if (unacknowledgedBytes < GUARANTEED_BYTES || acknowledgements.isEmpty()) {
      return;
    }
    if (reverseLink.isCut()) {
      awaitRestore(reverseLink);
    } else {
      timer.scheduleRun(getNextAcknowledgementNanos());
    }
  }

  private long getNextAcknowledgementNanos() {
    return Math.max(
        acknowledgements.getFirst().arrivalNanos(), reverseLink.getEarliestArrivalNanos());
  }

  private void awaitRestore(Link cutLink) {
    if (!isAwaitingRestore) {
      isAwaitingRestore = true;
      cutLink.runWhenRestored(() -> source.eventLoop().execute(this::resumeFlow));
    }
  }

  private void resumeFlow() {
    isAwaitingRestore = false;
    advanceFlow();
  }

  private static int computeChargedBytes(TcpSender.Burst burst) {
    return burst.byteCount() + MemoryBudget.PACKET_OVERHEAD_BYTES;
  }
}
