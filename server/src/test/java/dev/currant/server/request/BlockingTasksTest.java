package dev.currant.server.request;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorCode;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The workers are busy: a task runs only when the test runs it. */
final class BlockingTasksTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<Runnable> queuedTasks = new ArrayList<>();
  private final BlockingTasks tasks =
      new BlockingTasks(queuedTasks::add, GlobalEventExecutor.INSTANCE);
  private final CompletableFuture<Object> outcome = new CompletableFuture<>();

  @Test
  void queuedTaskFailsAtItsDeadlineAndNeverRuns() {
    List<String> calls = new ArrayList<>();

    tasks.runTaskWithTimeout(
        /* timeoutNanos= */ 0,
        () -> calls.add("task"),
        outcome::complete,
        (code, _) -> outcome.complete(code));

    assertThat(outcome).succeedsWithin(TIMEOUT).isEqualTo(ErrorCode.DEADLINE);
    queuedTasks.forEach(Runnable::run);
    assertThat(calls).isEmpty();
  }

  @Test
  void waitForAStalledFlushTakesNoWorkerAndLeavesNoDependent() throws Exception {
    CompletableFuture<Long> flush = new CompletableFuture<>();

    tasks.awaitFuture(flush, 1_000_000, outcome::complete, () -> outcome.complete("timeout"));

    assertThat(outcome).succeedsWithin(TIMEOUT).isEqualTo("timeout");
    assertThat(queuedTasks).isEmpty();
    waitUntil("the dependent is removed", () -> flush.getNumberOfDependents() == 0);
  }
}
