package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.JavaClientScenario;
import dev.currant.simulation.server.ServerFaultInjector;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Awaits one application's calls, and checks that each ends by its deadline and fails only for a
 * reason.
 */
final class CallMonitor {
  /** After a fault, this covers retransmissions and the client's longest backoff. */
  private static final long SETTLING_NANOS = 1200 * MILLISECOND;

  /** Covers the resolution of timers, and several preemptions of an I/O thread. */
  private static final long MAX_LATENESS_NANOS = 30 * MILLISECOND;

  /** A slewed clock loses a twelfth. */
  private static final int TIMEOUT_TO_SLEW_RATIO = 10;

  /**
   * While one node is out, a read of keys needs its detection and a few round trips of at most 70
   * ms.
   */
  private static final long MAX_FAILOVER_READ_NANOS = 400 * MILLISECOND;

  /**
   * An {@code UNKNOWN} waits for a twelfth of the age of the clock sample, which is at most 11 s.
   */
  private static final long MAX_SLEW_MARGIN_NANOS = 1100 * MILLISECOND;

  enum CallKind {
    READ,
    WRITE,
    SCAN,
    CHANGES
  }

  private final SimulationContext context;
  private final JavaClientScenario scenario;
  private final ServerFaultInjector faults;
  private final ClientMachine machine;
  private long disturbedUntilNanos = -SETTLING_NANOS;
  private long lastBulkWriteNanos = -1;
  private long callCount;
  private int openCallCount;
  private int openBulkWriteCount;

  CallMonitor(
      SimulationContext context,
      JavaClientScenario scenario,
      ServerFaultInjector faults,
      ClientMachine machine) {
    this.context = context;
    this.scenario = scenario;
    this.faults = faults;
    this.machine = machine;
  }

  /**
   * Passes the result of {@code future}, or else its failure, to {@code handler}. That runs in an
   * event of its own, since the future would swallow a {@link Violation}.
   */
  <T> void awaitCall(
      CompletableFuture<T> future,
      RequestOptions options,
      boolean isWrite,
      BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    awaitCall(future, options, isWrite ? CallKind.WRITE : CallKind.READ, handler);
  }

  <T> void awaitCall(
      CompletableFuture<T> future,
      RequestOptions options,
      CallKind kind,
      BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    boolean isWrite = kind == CallKind.WRITE;
    // Only all voters together can tell that no log reaches back to a cursor.
    boolean needsAllVoters = kind == CallKind.CHANGES && scenario.servers.mayExpireCursors();
    long startNanos = context.getNowNanos();
    callCount++;
    openBulkWriteCount += options.isBulk() ? 1 : 0;
    openCallCount++;
    var _ =
        future.whenComplete(
            (result, failure) ->
                context
                    .events()
                    .scheduleAfter(
                        0,
                        () -> {
                          openCallCount--;
                          checkLatency(
                              startNanos, options, kind, failure == null ? result : failure);
                          if (options.isBulk()) {
                            openBulkWriteCount--;
                            recordBulkWrite();
                          }
                          if (failure != null
                              && !future.isCancelled()
                              && !mayLackMemory(kind, failure)
                              && !(needsAllVoters && isOutageError(failure, startNanos))) {
                            checkError((CurrantException) failure, startNanos, options, isWrite);
                          }
                          handler.accept(result, failure);
                        }));
  }

  void checkError(
      CurrantException error, long startNanos, RequestOptions options, boolean isWrite) {
    String description =
        "a %s from %d ms got %s"
            .formatted(isWrite ? "write" : "read", startNanos / MILLISECOND, error.getMessage());
    context.trace().logLine(description);
    boolean isDocumented =
        switch (error.getCode()) {
          case BUSY, UNAVAILABLE -> true;
          case DEADLINE -> !isWrite;
          case UNKNOWN -> isWrite;
          default -> error.getReason() == ErrorReason.CURSOR_EXPIRED;
        };
    if (!isDocumented
        || (error.getCode() != ErrorCode.ERR
            && !mayFail(error.getCode(), startNanos, options, isWrite))) {
      throw new Violation("UNEXPECTED_ERROR", description);
    }
  }

  /** Records a fault of the application's own process or connections. */
  void recordDisturbance(long endNanos) {
    disturbedUntilNanos = Math.max(disturbedUntilNanos, endNanos);
  }

  /**
   * Records that a row or a write with {@code BULK} is unfinished now. Other writes may wait for it
   * past their deadline.
   */
  void recordBulkWrite() {
    lastBulkWriteNanos = context.getNowNanos();
  }

  long getCallCount() {
    return callCount;
  }

  int getOpenCallCount() {
    return openCallCount;
  }

  /** Each page reserves 4 MiB. */
  private boolean mayLackMemory(CallKind kind, Throwable failure) {
    return (kind == CallKind.SCAN || kind == CallKind.CHANGES)
        && scenario.servers.clientMemoryMb < 1024
        && String.valueOf(failure.getMessage()).endsWith("have reached client_memory_mb");
  }

  private boolean isOutageError(Throwable failure, long startNanos) {
    return isClusterDisturbedSince(startNanos)
        && (failure instanceof CurrantException.UnavailableException
            || failure instanceof CurrantException.DeadlineException);
  }

  private boolean isClusterDisturbedSince(long timeNanos) {
    return faults.getDisturbedUntilNanos() + SETTLING_NANOS > timeNanos;
  }

  private boolean mayFail(
      ErrorCode code, long startNanos, RequestOptions options, boolean isWrite) {
    boolean isClusterDisturbed = isClusterDisturbedSince(startNanos);
    // A node takes a stop of the client's clock for queueing. A read must then fail over.
    long pauseEndNanos =
        machine.getPausedUntilNanos() + (isWrite || code == ErrorCode.BUSY ? SETTLING_NANOS : 0);
    return !scenario.checksAvailability
        || pauseEndNanos > startNanos
        || options.getDeadlineMillis() < RequestOptions.DEFAULT.getDeadlineMillis()
        || (isWrite && (openBulkWriteCount > 0 || lastBulkWriteNanos > startNanos))
        || disturbedUntilNanos + SETTLING_NANOS > startNanos
        || (isClusterDisturbed && (isWrite || !scenario.requiresReadFailover));
  }

  private void checkLatency(
      long startNanos, RequestOptions options, CallKind kind, @Nullable Object outcome) {
    long timeoutNanos = options.getDeadlineMillis() * MILLISECOND;
    long runningNanos = context.getNowNanos() - Math.max(startNanos, machine.getPausedUntilNanos());
    // A write may be cancelled while it waits to report UNKNOWN.
    boolean mayAwaitExpiry =
        outcome instanceof CurrantException.UnknownOutcomeException
            || (kind == CallKind.WRITE && outcome instanceof CancellationException);
    long slewMarginNanos = mayAwaitExpiry ? MAX_SLEW_MARGIN_NANOS : 0;
    if (runningNanos - slewMarginNanos
            > timeoutNanos + timeoutNanos / TIMEOUT_TO_SLEW_RATIO + MAX_LATENESS_NANOS
        || (scenario.requiresReadFailover
            && (kind == CallKind.READ || kind == CallKind.SCAN)
            && startNanos > JavaClientScenario.EARLIEST_OUTAGE_NANOS
            && scenario.faultKinds.isEmpty()
            && runningNanos > MAX_FAILOVER_READ_NANOS)) {
      throw new Violation(
          "LATE_REPLY",
          "a call from %d ms with a deadline of %d ms took %d ms: %s"
              .formatted(
                  startNanos / MILLISECOND,
                  options.getDeadlineMillis(),
                  runningNanos / MILLISECOND,
                  outcome));
    }
  }
}
