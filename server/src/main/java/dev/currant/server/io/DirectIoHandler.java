package dev.currant.server.io;

import dev.currant.core.spi.Clock;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers {@link DirectIo} each epoll event that only says that a socket is readable, and paces the
 * polls.
 */
final class DirectIoHandler extends DelegatingIoHandler {
  private static final long NO_DEADLINE = -1;

  private final Clock clock;
  private final DirectIo directIo;
  private final PollPacer pollPacer;
  private boolean waiting;

  DirectIoHandler(IoHandler delegate, DirectIo directIo, PollPacer pollPacer, Clock clock) {
    super(delegate);
    this.clock = clock;
    this.pollPacer = pollPacer;
    this.directIo = directIo;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return super.register(
        handle instanceof EpollIoHandle epollHandle && epollHandle.fd() instanceof Socket socket
            ? new SocketHandle(epollHandle, socket, this)
            : handle);
  }

  @Override
  public void initialize() {
    super.initialize();
    directIo.openRing();
  }

  @Override
  public int run(IoHandlerContext context) {
    waiting = true;
    if (context.canBlock()) {
      // Outside epoll, neither a packet nor a task wakes the thread.
      long sleepNanos = pollPacer.takeSleepNanos(clock.getMonotonicNanos());
      if (sleepNanos > 0 && context.deadlineNanos() != NO_DEADLINE) {
        // The next timer may end a read's wait for a due time. Its deadline is on Netty's clock.
        sleepNanos =
            Math.min(sleepNanos, context.deadlineNanos() - Ticker.systemTicker().nanoTime());
      }
      LockSupport.parkNanos(sleepNanos);
    }
    pollPacer.observePollStart(clock.getMonotonicNanos());
    int eventCount = super.run(context);
    endWait();
    directIo.executeInput();
    return eventCount;
  }

  @Override
  public void destroy() {
    directIo.closeRing();
    super.destroy();
  }

  private void endWait() {
    if (waiting) {
      waiting = false;
      pollPacer.observePoll(clock.getMonotonicNanos());
    }
  }

  private record SocketHandle(EpollIoHandle delegate, Socket socket, DirectIoHandler owner)
      implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      owner.endWait();
      if (((EpollIoEvent) event).ops().value() != EpollIoOps.EPOLLIN.value()
          || !owner.directIo.queueReceive(socket)) {
        delegate.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void registered() {
      delegate.registered();
    }

    @Override
    public void unregistered() {
      delegate.unregistered();
    }

    @Override
    public void close() throws Exception {
      delegate.close();
    }
  }
}
