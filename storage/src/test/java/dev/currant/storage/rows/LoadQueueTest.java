package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bug 1462. Each test starts with all threads blocked on the disk. */
class LoadQueueTest {
  private static final long CLIENT_ID = 1;

  private final AtomicLong clock = new AtomicLong();
  private final LoadQueue queue = new LoadQueue(clock::get);
  private final CompletableFuture<Void> diskResumption = new CompletableFuture<>();
  private final AtomicInteger diskReadCount = new AtomicInteger();

  @BeforeEach
  void blockThreads() {
    Semaphore startedLoads = new Semaphore(0);
    Runnable blockedLoad =
        () -> {
          startedLoads.release();
          diskResumption.join();
        };
    for (int index = 0; index < LoadQueue.THREAD_COUNT; index++) {
      queue.submitLoad(CLIENT_ID, Long.MAX_VALUE, blockedLoad, () -> {});
    }
    startedLoads.acquireUninterruptibly(LoadQueue.THREAD_COUNT);
  }

  @AfterEach
  void closeQueue() {
    diskResumption.complete(null);
    queue.close();
  }

  @Test
  void expiredLoadIsRefusedWhileTheDiskIsBlockedAndNeverRuns() throws Exception {
    CompletableFuture<Boolean> earlier = submitLoad(CLIENT_ID, TimeUnit.HOURS.toNanos(1));
    CompletableFuture<Boolean> expired = submitLoad(CLIENT_ID, TimeUnit.MILLISECONDS.toNanos(1));
    CompletableFuture<Boolean> later = submitLoad(CLIENT_ID, TimeUnit.HOURS.toNanos(1));

    assertThat(expired.get(60, TimeUnit.SECONDS)).isFalse();
    diskResumption.complete(null);

    assertThat(earlier.get(60, TimeUnit.SECONDS)).isTrue();
    assertThat(later.get(60, TimeUnit.SECONDS)).isTrue();
    assertThat(diskReadCount).hasValue(2);
  }

  @Test
  void clientsCannotDisplaceTheLoadsOfTheNode() throws Exception {
    submitLoads(LoadQueue.MAX_CLIENT_LOAD_COUNT);

    assertThat(submitLoad(CLIENT_ID + 1, Long.MAX_VALUE)).isCompletedWithValue(false);
    CompletableFuture<Boolean> internalLoad = submitLoad(/* clientId= */ 0, Long.MAX_VALUE);
    diskResumption.complete(null);

    assertThat(internalLoad.get(60, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void onlyALastingBacklogIsAnOverload() {
    clock.set(10 * LoadQueue.OVERLOAD_NANOS);
    submitLoads(1000);
    assertThat(queue.hasBacklog()).isTrue();
    assertThat(queue.wasOverloadedSince(0)).isFalse();

    clock.addAndGet(LoadQueue.OVERLOAD_NANOS);
    submitLoads(1);

    assertThat(queue.wasOverloadedSince(0)).isTrue();
    assertThat(queue.wasOverloadedSince(clock.get() + 1)).isFalse();
  }

  /** Bug 1703. */
  @Test
  void loadOnAFastDiskMayWaitForMostOfItsTimeout() {
    assertThat(queue.computeMaxWaitNanos(800)).isEqualTo(700);
  }

  private void submitLoads(int loadCount) {
    for (int index = 0; index < loadCount; index++) {
      var _ = submitLoad(CLIENT_ID, Long.MAX_VALUE);
    }
  }

  /** The result is whether the load ran. */
  private CompletableFuture<Boolean> submitLoad(long clientId, long maxWaitNanos) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          diskReadCount.incrementAndGet();
          result.complete(true);
        };
    queue.submitLoad(clientId, maxWaitNanos, task, () -> result.complete(false));
    return result;
  }
}
