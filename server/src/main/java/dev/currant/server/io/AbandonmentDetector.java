package dev.currant.server.io;

import dev.currant.core.spi.Clock;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Tells a client that has timed out and closed its socket from one that half-closed it directly
 * after its last command. It asks the kernel, which also records what arrives while the process is
 * paused. Owned by the connection's I/O thread. See journal/bug-06-abandoned-write.md.
 */
public final class AbandonmentDetector {
  /** Two ticks of the coarsest kernel clock. */
  private static final long MIN_CLIENT_TIMEOUT_MILLIS = 20;

  /** A client that stays connected may have timed out after this wait. */
  private static final long MAX_PAUSED_WAIT_NANOS = 100_000_000;

  public static final String DELAYED_WRITE_MESSAGE =
      "the node was paused, and the write waited meanwhile";

  /** The writes of a pipeline share one system call. */
  private static final long CHECK_INTERVAL_NANOS = 100_000;

  /** After a faster reply, the event of a half-close is handled well within a client's timeout. */
  private static final long SLOW_REPLY_NANOS = 5_000_000;

  /** Fits in one segment, so the kernel's time of the last data is also that of the first. */
  private static final int MAX_SHORT_INPUT_BYTES = 512;

  private final Clock clock;
  private final Channel channel;
  private long lastCheckNanos;
  private long inputNanos;
  private long commandInputNanos;
  private long finNanos;
  private long gapBeforeInputNanos;
  private long resumeNanos;
  private long inputWaitNanos;
  private boolean inputDelayed;
  private boolean awaitsFirstReply;
  private boolean encrypted;
  private volatile boolean inputEnded;
  private boolean quitReceived;
  private long lastDataNanos;

  /** Numbers the reads of command bytes. */
  private long inputSequence = 1;

  /** The last read that ended with a whole command and that the client's silence followed. */
  private long silenceSequence;

  private long silenceStartNanos;

  /** From the handshake, since delayed acknowledgements inflate the kernel's later estimates. */
  private long roundTripMicros;

  private volatile boolean abandoned;

  /** The client no longer waits for the commands of the reads up to this one. */
  private volatile long abandonedSequence;

  public AbandonmentDetector(Channel channel, Clock clock) {
    this.channel = channel;
    this.clock = clock;
    this.lastCheckNanos = clock.getMonotonicNanos() - CHECK_INTERVAL_NANOS;
    this.commandInputNanos = lastCheckNanos;
    this.resumeNanos = lastCheckNanos - MAX_PAUSED_WAIT_NANOS;
  }

  void expectEncryptedInput() {
    encrypted = true;
  }

  /**
   * Notes a read of command bytes, which followed {@code gapNanos} without a poll. {@code wasIdle}
   * means that all earlier input was executed, without backpressure.
   */
  void observeInput(long nowNanos, long gapNanos, boolean wasIdle) {
    boolean followsPause = Math.min(gapNanos, nowNanos - resumeNanos) >= MAX_PAUSED_WAIT_NANOS;
    boolean followsGap = gapNanos > 0 && nowNanos - resumeNanos >= gapNanos;
    TcpStatus status =
        inputSequence == 1 || followsPause || followsGap ? TcpStatus.queryChannel(channel) : null;
    if (inputSequence == 1 && status != null) {
      roundTripMicros = status.roundTripMicros();
    }
    if (wasIdle
        && TimeUnit.NANOSECONDS.toMillis(Math.min(nowNanos - inputNanos, nowNanos - resumeNanos))
            >= MIN_CLIENT_TIMEOUT_MILLIS) {
      silenceSequence = inputSequence;
      silenceStartNanos = inputNanos;
      checkCloseAfterSilence();
    }
    inputSequence++;
    inputNanos = nowNanos;
    awaitsFirstReply = true;
    gapBeforeInputNanos = gapNanos;
    inputWaitNanos =
        followsGap && status != null && status.millisSinceData() >= MIN_CLIENT_TIMEOUT_MILLIS
            ? TimeUnit.MILLISECONDS.toNanos(status.millisSinceData())
            : 0;
    inputDelayed =
        followsPause
            && status != null
            && TimeUnit.MILLISECONDS.toNanos(status.millisSinceData()) >= MAX_PAUSED_WAIT_NANOS;
  }

  /**
   * Call it before {@link #observeInput} under backpressure. The socket is then read only at its
   * end, so a short last input that came late is a part of the close, such as {@code QUIT}.
   */
  void observeInputUnderBackpressure(int byteCount) {
    if (byteCount <= MAX_SHORT_INPUT_BYTES) {
      checkSocket();
      if (hasClosedAfterSilence(inputNanos)) {
        abandoned = true;
      }
    }
  }

  /** Returns the argument of {@link #wasAbandoned} for the current command. */
  public long getInputSequence() {
    return inputSequence;
  }

  /**
   * Commands between a timeout and the close must not hide it. The kernel's time of the last data
   * tells the client's silence from a late read.
   */
  private void checkCloseAfterSilence() {
    if (hasClosedAfterSilence(silenceStartNanos)) {
      abandonedSequence = silenceSequence;
    }
  }

  /** A sender whose TCP window is full is silent for one round trip. */
  private boolean hasClosedAfterSilence(long startNanos) {
    long silenceNanos = lastDataNanos - startNanos - TimeUnit.MICROSECONDS.toNanos(roundTripMicros);
    return inputEnded && TimeUnit.NANOSECONDS.toMillis(silenceNanos) >= MIN_CLIENT_TIMEOUT_MILLIS;
  }

  /** Notes that a command was executed. All of it had arrived by the last read. */
  void observeCommand() {
    if (!quitReceived) {
      commandInputNanos = inputNanos;
    }
  }

  /** Makes the current command a part of the close, so that it does not hide a timeout. */
  public void observeQuit() {
    quitReceived = true;
    checkCloseAfterQuit();
  }

  private void checkCloseAfterQuit() {
    if (quitReceived
        && inputEnded
        && TimeUnit.NANOSECONDS.toMillis(finNanos - commandInputNanos)
            >= MIN_CLIENT_TIMEOUT_MILLIS) {
      abandoned = true;
    }
  }

  /** Notes the end of backpressure, which must slow a pipeline down without failing it. */
  void observeResume(long nowNanos) {
    resumeNanos = nowNanos;
  }

  /**
   * Returns whether the current input waited too long in the socket while the thread was paused.
   */
  public boolean isInputDelayed() {
    return inputDelayed;
  }

  /**
   * Returns how long the current input has certainly waited in the socket while the thread was
   * paused, or 0 if no client can have timed out in that time.
   */
  public long getInputWaitNanos() {
    return inputWaitNanos;
  }

  /** Returns whether the client no longer waits for the commands of the read {@code sequence}. */
  public boolean isAbandoned(long sequence, long nowNanos) {
    if (nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      checkSocket();
    }
    return wasAbandoned(sequence);
  }

  /** As {@link #isAbandoned}, from the events that the I/O thread has handled. Thread-safe. */
  public boolean wasAbandoned(long sequence) {
    return abandoned || sequence <= abandonedSequence || !channel.isActive();
  }

  /** Returns whether the client has closed or half-closed the connection. Thread-safe. */
  public boolean hasInputEnded() {
    return inputEnded;
  }

  /**
   * The client's acknowledgement of a reply would make an earlier half-close look like a timeout.
   */
  void prepareSend(boolean hasWaitingInput) {
    boolean isSlowReply =
        awaitsFirstReply && clock.getMonotonicNanos() - inputNanos >= SLOW_REPLY_NANOS;
    awaitsFirstReply = false;
    if (!inputEnded && (hasWaitingInput || isSlowReply)) {
      checkSocket();
    }
  }

  /** Call it at the end of the input, before acknowledgements of replies hide the FIN's time. */
  void checkSocket() {
    long queryNanos = clock.getMonotonicNanos();
    TcpStatus status = TcpStatus.queryChannel(channel);
    if (status != null) {
      if (status.state() != TcpStatus.State.CLOSE_WAIT) {
        abandoned |= status.state() != TcpStatus.State.ESTABLISHED;
      } else if (!inputEnded) {
        inputEnded = true;
        // After a pause, a later command can hide how long a write has waited.
        abandoned =
            measureSilenceMillis(status) >= MIN_CLIENT_TIMEOUT_MILLIS
                || gapBeforeInputNanos >= MAX_PAUSED_WAIT_NANOS;
        finNanos = queryNanos - TimeUnit.MILLISECONDS.toNanos(status.millisSinceAcknowledgement());
        lastDataNanos = queryNanos - TimeUnit.MILLISECONDS.toNanos(status.millisSinceData());
        checkCloseAfterQuit();
        checkCloseAfterSilence();
      }
    }
  }

  /**
   * Returns the time from the last command to the FIN. The kernel takes {@code close_notify} for
   * data, so with TLS this is the longest that the command may have waited.
   */
  private long measureSilenceMillis(TcpStatus status) {
    if (!encrypted) {
      return status.millisSinceData() - status.millisSinceAcknowledgement();
    }
    long waitNanos = clock.getMonotonicNanos() - inputNanos + gapBeforeInputNanos;
    return Math.max(status.millisSinceData(), TimeUnit.NANOSECONDS.toMillis(waitNanos));
  }
}
