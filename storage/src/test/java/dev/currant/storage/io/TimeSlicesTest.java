package dev.currant.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
  private static final Path STATISTICS_PATH = Path.of("/proc/thread-self/sched");

  @Test
  void shortensTheSliceOfTheCallerButNotOfItsChildThreads() throws Exception {
    long defaultNanos = Files.exists(STATISTICS_PATH) ? readSliceNanos() : 0;
    assumeTrue(defaultNanos > 0, "the kernel does not report time slices");

    List<Long> sliceNanos =
        callInNewThread(
            () -> {
              TimeSlices.requestShortSlice();
              return List.of(readSliceNanos(), callInNewThread(TimeSlicesTest::readSliceNanos));
            });

    assertThat(sliceNanos).containsExactly(TimeSlices.SHORT_SLICE_NANOS, defaultNanos);
  }

  private static long readSliceNanos() throws IOException {
    return Files.readAllLines(STATISTICS_PATH).stream()
        .filter(line -> line.startsWith("se.slice "))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
        .sum();
  }

  private static <T> T callInNewThread(Callable<T> callable) throws Exception {
    FutureTask<T> task = new FutureTask<>(callable);
    Thread.ofPlatform().start(task);
    return task.get();
  }
}
