package dev.currant.server.io;

import static dev.currant.core.time.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pacer in a model of an I/O thread, on a simulated clock. */
final class PollPacerTest {
  private static final long INTERVAL_NANOS = 700_000;
  private static final long COMMAND_NANOS = 10_000;
  private static final long RUN_NANOS = 30 * SECOND;

  @ParameterizedTest
  @ValueSource(ints = {10_000, 20_000})
  void independentArrivalsShareOnePollPerInterval(int commandsPerSecond) {
    ThreadModel thread = new ThreadModel(INTERVAL_NANOS).runOpenLoop(commandsPerSecond);
    assertThat(thread.pollCount).isLessThan(3 * RUN_NANOS / INTERVAL_NANOS / 2);
    assertThat(thread.maxWaitNanos).isLessThanOrEqualTo(INTERVAL_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"700000, 1000", "700000, 4000", "0, 20000"})
  void lowRateOrZeroIntervalCausesNoSleep(long intervalNanos, int commandsPerSecond) {
    assertThat(new ThreadModel(intervalNanos).runOpenLoop(commandsPerSecond).sleepCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 30, 60, 500})
  void blockingClientsKeepTheirThroughput(int clientCount) {
    double unpacedCount = new ThreadModel(0).runClosedLoop(clientCount).commandCount;
    long pacedCount = new ThreadModel(INTERVAL_NANOS).runClosedLoop(clientCount).commandCount;
    assertThat(pacedCount / unpacedCount).isGreaterThan(0.98);
  }

  @ParameterizedTest
  @CsvSource({"10000, 710000", "3000000, 0"})
  void inputWaitedSinceThePreviousPollUnlessThisOneBlocked(long pollNanos, long expectedGapNanos) {
    PollPacer pacer = new PollPacer(INTERVAL_NANOS, 0);
    pacer.observePoll(SECOND);
    pacer.observePollStart(SECOND + INTERVAL_NANOS);
    pacer.observePoll(SECOND + INTERVAL_NANOS + pollNanos);
    assertThat(pacer.getGapNanos()).isEqualTo(expectedGapNanos);
  }

  @Test
  void pacingResumesAfterBlockingClientsLeave() {
    ThreadModel thread = new ThreadModel(INTERVAL_NANOS).runClosedLoop(1).runOpenLoop(10_000);
    assertThat(thread.sleepCount).isGreaterThan(RUN_NANOS / INTERVAL_NANOS * 3 / 4);
  }

  @Test
  void unfinishedTransferSkipsOneSleep() {
    PollPacer pacer = new PollPacer(INTERVAL_NANOS, 0);
    for (long nowNanos = 0; nowNanos <= INTERVAL_NANOS; nowNanos += COMMAND_NANOS) {
      pacer.observePoll(nowNanos);
      pacer.countCommands(1);
    }
    pacer.observeTick(INTERVAL_NANOS);
    pacer.skipNextSleep();
    assertThat(pacer.takeSleepNanos(INTERVAL_NANOS)).isZero();
    assertThat(pacer.takeSleepNanos(INTERVAL_NANOS)).isEqualTo(INTERVAL_NANOS);
  }

  private static final class ThreadModel {
    private static final long ROUND_TRIP_NANOS = 50_000;

    private final PollPacer pacer;
    private final PriorityQueue<Long> arrivals = new PriorityQueue<>();
    private long nowNanos;
    private long nextTickNanos = StallDetector.TICK_NANOS;
    long pollCount;
    long sleepCount;
    long commandCount;
    long maxWaitNanos;

    ThreadModel(long intervalNanos) {
      pacer = new PollPacer(intervalNanos, 0);
    }

    ThreadModel runOpenLoop(int commandsPerSecond) {
      SplittableRandom random = new SplittableRandom(1);
      for (long offsetNanos = 0; offsetNanos < RUN_NANOS; ) {
        offsetNanos += (long) (random.nextExponential() * SECOND / commandsPerSecond);
        arrivals.add(nowNanos + offsetNanos);
      }
      return runThread(false);
    }

    ThreadModel runClosedLoop(int clientCount) {
      for (int index = 0; index < clientCount; index++) {
        arrivals.add(nowNanos + index * COMMAND_NANOS);
      }
      return runThread(true);
    }

    private ThreadModel runThread(boolean isClosedLoop) {
      for (long endNanos = nowNanos + RUN_NANOS; nowNanos < endNanos && !arrivals.isEmpty(); ) {
        long sleepNanos = pacer.takeSleepNanos(nowNanos);
        sleepCount += sleepNanos > 0 ? 1 : 0;
        nowNanos = Math.max(nowNanos + sleepNanos, Math.min(arrivals.element(), nextTickNanos));
        for (int count = runPoll(); count > 0; count--) {
          nowNanos += COMMAND_NANOS;
          if (isClosedLoop) {
            arrivals.add(nowNanos + ROUND_TRIP_NANOS);
          }
        }
        if (nowNanos >= nextTickNanos) {
          pacer.observeTick(nowNanos);
          nextTickNanos = nowNanos + StallDetector.TICK_NANOS;
        }
      }
      arrivals.clear();
      return this;
    }

    private int runPoll() {
      pacer.observePoll(nowNanos);
      int count = 0;
      for (; !arrivals.isEmpty() && arrivals.element() <= nowNanos; count++) {
        maxWaitNanos = Math.max(maxWaitNanos, nowNanos - arrivals.remove());
      }
      pacer.countCommands(count);
      pollCount++;
      commandCount += count;
      return count;
    }
  }
}
