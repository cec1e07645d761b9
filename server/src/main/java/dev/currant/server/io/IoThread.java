package dev.currant.server.io;

import dev.currant.core.spi.Clock;
import dev.currant.server.resp.ParsedCommands;
import dev.currant.server.resp.RespWriter;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One event loop and the buffers that its connections use in turn. Owned by that loop. */
public final class IoThread {
  static final int READ_BYTES = 64 << 10;
  private static final long MAX_TICK_DELAY_NANOS = 3_000_000;

  /** Growing the buffer again for each page of large values costs more than sending the page. */
  private static final int RETAINED_OUTPUT_BYTES = 4 << 20;

  final byte[] inputBuffer = new byte[TlsBuffers.MAX_PLAINTEXT_BYTES];
  final ClientResources resources;
  final Clock clock;
  final DirectIo directIo;
  final PollPacer pollPacer;
  final ForwardedValueWindow forwardedValueWindow;
  final RefusalLimiter refusalLimiter;
  final Set<Connection> connections = new LinkedHashSet<>();

  /** A tick of thousands of idle connections would delay the others by milliseconds. */
  final List<Connection> tickedConnections = new ArrayList<>();

  private final EventLoop eventLoop;
  private final ParsedCommands batch = new ParsedCommands();
  private final RespWriter writer = new RespWriter(RETAINED_OUTPUT_BYTES);
  private final StallDetector stallDetector;
  private @Nullable TlsBuffers tlsBuffers;
  private long lastTickNanos;
  private long tickedStallCount;
  private volatile boolean lagging;

  /** Starts the thread. The caller must shut {@link #getEventLoop} down. */
  public IoThread(
      String threadName,
      ClientResources resources,
      boolean ioUringEnabled,
      long pollIntervalNanos) {
    PollPacer pacer = new PollPacer(pollIntervalNanos, resources.clock.getMonotonicNanos());
    DirectIo socketIo = new DirectIo(ioUringEnabled);
    this(
        Transport.createEventLoop(
            threadName, handler -> new DirectIoHandler(handler, socketIo, pacer, resources.clock)),
        resources,
        socketIo,
        pacer);
  }

  /** Runs on {@code eventLoop}, and moves all bytes through Netty's pipeline. */
  public IoThread(EventLoop eventLoop, ClientResources resources) {
    this(
        eventLoop,
        resources,
        DirectIo.createUnused(),
        new PollPacer(0, resources.clock.getMonotonicNanos()));
  }

  private IoThread(
      EventLoop eventLoop, ClientResources resources, DirectIo directIo, PollPacer pollPacer) {
    this.clock = resources.clock;
    this.lastTickNanos = clock.getMonotonicNanos();
    this.refusalLimiter = new RefusalLimiter(lastTickNanos);
    this.pollPacer = pollPacer;
    this.directIo = directIo;
    this.eventLoop = eventLoop;
    this.resources = resources;
    this.forwardedValueWindow = new ForwardedValueWindow(resources.forwardedValueBudget);
    this.stallDetector = new StallDetector(lastTickNanos, resources.stallCount::increment);
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::runTick, 0, StallDetector.TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Thread-safe. */
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public List<CommandHandler> listHandlers() {
    return connections.stream().map(Connection::getHandler).toList();
  }

  /** Thread-safe. */
  public ClientResources getResources() {
    return resources;
  }

  public ParsedCommands getBatch() {
    return batch;
  }

  /** Returns the writer of the connection that is being served; it is empty in between. */
  public RespWriter getWriter() {
    return writer;
  }

  public StallDetector getStallDetector() {
    return stallDetector;
  }

  /** Returns true if the last tick was late, so requests probably waited too. Thread-safe. */
  public boolean isLagging() {
    return lagging;
  }

  /** Closes each connection once it has no pending reply. Thread-safe. */
  public void drainConnections() {
    eventLoop.execute(() -> List.copyOf(connections).forEach(Connection::closeWhenIdle));
  }

  TlsBuffers getTlsBuffers() {
    if (tlsBuffers == null) {
      tlsBuffers = new TlsBuffers();
    }
    return tlsBuffers;
  }

  private void runTick() {
    long nowNanos = clock.getMonotonicNanos();
    stallDetector.observeTick(nowNanos);
    pollPacer.observeTick(nowNanos);
    lagging = nowNanos - lastTickNanos > StallDetector.TICK_NANOS + MAX_TICK_DELAY_NANOS;
    if (tickedStallCount != stallDetector.getStallCount()) {
      tickedStallCount = stallDetector.getStallCount();
      connections.forEach(Connection::requestTicks);
    }
    // A tick reads no socket, so it adds nothing to the list.
    tickedConnections.removeIf(connection -> !connection.runTick(nowNanos));
    lastTickNanos = clock.getMonotonicNanos();
  }
}
