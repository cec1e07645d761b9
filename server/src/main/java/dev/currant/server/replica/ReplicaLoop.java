package dev.currant.server.replica;

import dev.currant.core.api.Replica;
import dev.currant.core.spi.Clock;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives one replica on the replica thread: it polls after each group of packets or tasks, and when
 * the replica's next timer is due. Owned by that thread, except for {@link #execute}.
 */
final class ReplicaLoop implements Executor {
  private final EventLoop eventLoop;
  private final PeerSocket socket;
  private final Clock clock;
  private final Consumer<Throwable> failureListener;

  private @Nullable Replica replica;
  private boolean pollQueued;
  private @Nullable Future<?> timer;
  private long timerNanos;

  ReplicaLoop(
      EventLoop eventLoop, PeerSocket socket, Clock clock, Consumer<Throwable> failureListener) {
    this.eventLoop = eventLoop;
    this.socket = socket;
    this.clock = clock;
    this.failureListener = failureListener;
  }

  void attachReplica(Replica newReplica) {
    replica = newReplica;
    socket.setReceiver(this);
    pollReplica();
  }

  /** Stops the replica. Tasks still run afterwards, so that each request gets its outcome. */
  void detachReplica() {
    Replica stopped = replica;
    replica = null;
    if (stopped != null) {
      socket.setReceiver(null);
      stopped.stopReplica();
    }
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException exception) {
      failureListener.accept(exception);
    }
  }

  void receivePacket(byte[] packet, int length) {
    try {
      if (replica != null) {
        replica.receivePacket(packet, length);
      }
    } catch (RuntimeException | Error failure) {
      failReplica(failure);
    }
  }

  void pollReplica() {
    pollQueued = false;
    try {
      if (replica != null) {
        long nextPollNanos = replica.poll();
        socket.flushPackets();
        scheduleTimer(nextPollNanos);
      }
    } catch (RuntimeException | Error failure) {
      failReplica(failure);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      failReplica(failure);
    }
    if (!pollQueued && replica != null) {
      pollQueued = true;
      eventLoop.execute(this::pollReplica);
    }
  }

  /** A replica that threw may have broken invariants, so it must send and answer nothing more. */
  private void failReplica(Throwable failure) {
    failureListener.accept(failure);
    detachReplica();
  }

  /** Keeps an earlier timer: a spare poll costs less than a cancellation after every packet. */
  private void scheduleTimer(long dueNanos) {
    if (timer != null) {
      if (timerNanos <= dueNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = dueNanos;
    timer =
        eventLoop.schedule(
            this::expireTimer, dueNanos - clock.getMonotonicNanos(), TimeUnit.NANOSECONDS);
  }

  private void expireTimer() {
    timer = null;
    pollReplica();
  }
}
