package dev.currant.simulation.server;

import static dev.currant.simulation.runtime.Durations.MICROSECOND;
import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.server.io.TcpStatus;
import dev.currant.simulation.tcp.TcpHost;
import dev.currant.simulation.tcp.TcpSocket;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A Netty channel on a {@link TcpSocket}. Like an epoll channel, it reads once per poll, and reads
 * to the end of an input that has ended even while reading is suspended.
 */
final class SimulatedChannel extends AbstractChannel implements TcpStatus.Source {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final int READ_BYTES = 64 << 10;

  /** A killed process releases no buffer, so all are on the heap. */
  private static final ByteBufAllocator ALLOCATOR =
      new AbstractByteBufAllocator() {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
          return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
          return newHeapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
          return false;
        }
      };

  private final ChannelConfig config = new SocketConfig().setAllocator(ALLOCATOR);
  private final TcpHost host;
  private @Nullable TcpSocket socket;
  private @Nullable ChannelPromise connectPromise;
  private boolean open = true;
  private boolean eventQueued;
  private boolean inputShutdown;

  /** {@code acceptedSocket} is null for a channel that will connect. */
  SimulatedChannel(TcpHost host, @Nullable TcpSocket acceptedSocket) {
    super(null);
    this.host = host;
    this.socket = acceptedSocket;
    pipeline().addFirst(new FailureReporter());
  }

  @Override
  public TcpStatus getTcpStatus() {
    TcpSocket connected = getSocket();
    TcpStatus.State state = TcpStatus.State.ESTABLISHED;
    if (connected.hasInputEnded()) {
      state = connected.isReset() ? TcpStatus.State.FAILED : TcpStatus.State.CLOSE_WAIT;
    }
    return new TcpStatus(
        state,
        connected.getRoundTripNanos() / MICROSECOND,
        connected.getNanosSinceData() / MILLISECOND,
        connected.getNanosSinceAcknowledgement() / MILLISECOND);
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
    return open && socket != null && connectPromise == null;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new SocketUnsafe();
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
  protected @Nullable SocketAddress remoteAddress0() {
    return socket == null ? null : socket.getRemoteAddress();
  }

  @Override
  protected void doBind(SocketAddress localAddress) {
    throw new UnsupportedOperationException("a simulated socket cannot be bound");
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doClose() {
    open = false;
    if (socket != null) {
      socket.close();
    }
  }

  @Override
  protected void doBeginRead() {
    if (socket != null) {
      socket.setListener(this::queueEvent);
      if (socket.isReadable() && !inputShutdown) {
        queueEvent();
      }
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer output) throws IOException {
    getLoop().getThreads().passPreemptionPoint();
    while (output.current() instanceof ByteBuf data && getSocket().isWritable()) {
      output.removeBytes(getSocket().write(data.nioBuffer()));
    }
  }

  private TcpSocket getSocket() {
    return Objects.requireNonNull(socket);
  }

  private SimulatedEventLoop getLoop() {
    return (SimulatedEventLoop) eventLoop();
  }

  private void queueEvent() {
    if (!eventQueued) {
      eventQueued = true;
      getLoop().submitSocketEvent(((SocketUnsafe) unsafe())::handleEvent);
    }
  }

  private final class SocketUnsafe extends AbstractUnsafe {
    @Override
    public void connect(
        SocketAddress remoteAddress, SocketAddress localAddress, ChannelPromise promise) {
      connectPromise = promise;
      if (!getLoop().isShutdown()) {
        socket = host.connect((InetSocketAddress) remoteAddress);
        socket.setListener(SimulatedChannel.this::queueEvent);
      }
    }

    void handleEvent() {
      eventQueued = false;
      ChannelPromise promise = connectPromise;
      if (open && promise != null) {
        if (getSocket().isConnected()) {
          connectPromise = null;
          promise.trySuccess();
          pipeline().fireChannelActive();
        } else if (getSocket().isReset()) {
          promise.tryFailure(new ConnectException("Connection refused"));
        }
      }
      if (isActive()) {
        flush0();
      }
      if (isActive()
          && !inputShutdown
          && getSocket().isReadable()
          && (config.isAutoRead() || getSocket().hasInputEnded())) {
        readInput();
      }
    }

    private void readInput() {
      boolean readsToEnd = getSocket().hasInputEnded();
      try {
        int byteCount;
        do {
          ByteBuffer bytes =
              ByteBuffer.allocate(Math.min(READ_BYTES, getSocket().countUnreadBytes()));
          byteCount = getSocket().read(bytes);
          if (byteCount > 0) {
            pipeline().fireChannelRead(Unpooled.wrappedBuffer(bytes.flip()));
          }
        } while (readsToEnd && byteCount > 0 && open);
        inputShutdown = byteCount < 0;
      } catch (IOException exception) {
        pipeline().fireExceptionCaught(exception);
        close(voidPromise());
        return;
      }
      pipeline().fireChannelReadComplete();
      // Only the listener sets ALLOW_HALF_CLOSURE.
      if (inputShutdown && getSocket().isAccepted()) {
        pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      } else if (inputShutdown) {
        close(voidPromise());
      }
    }
  }

  private final class SocketConfig extends DefaultChannelConfig {
    SocketConfig() {
      super(SimulatedChannel.this);
    }

    @Override
    @SuppressWarnings("unchecked") // The type of that option is Integer.
    public <T> T getOption(ChannelOption<T> option) {
      return option.equals(ChannelOption.SO_RCVBUF)
          ? (T) Integer.valueOf(getSocket().getWindowBytes())
          : super.getOption(option);
    }
  }

  /** The server only logs an exception of its own code, and closes the connection. */
  private final class FailureReporter extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        getLoop().getThreads().reportFailure(cause);
      }
      context.fireExceptionCaught(cause);
    }
  }
}
