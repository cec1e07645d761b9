package dev.currant.comparison.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Measures how long each thread of one process runs and waits for a core, from construction on. */
public final class ThreadTimes {
  private record Times(String threadName, long runNanos, long runQueueNanos) {
    Times subtractTimes(Times earlier) {
      return new Times(
          threadName, runNanos - earlier.runNanos, runQueueNanos - earlier.runQueueNanos);
    }
  }

  private static final Times NO_TIMES = new Times("", 0, 0);

  private final Path taskDirectory;
  private final Map<Path, Times> startTimes;
  private final long startNanos = System.nanoTime();

  public ThreadTimes(ProcessHandle process) {
    this.taskDirectory = Path.of("/proc", Long.toString(process.pid()), "task");
    this.startTimes = readTimes();
  }

  /** Formats the busiest threads as "name running+waiting", in percent of the elapsed time. */
  public String formatBusiestThreads(int threadCount) {
    long elapsedNanos = System.nanoTime() - startNanos;
    return readTimes().entrySet().stream()
        .map(
            task -> task.getValue().subtractTimes(startTimes.getOrDefault(task.getKey(), NO_TIMES)))
        .sorted(Comparator.comparingLong(Times::runNanos).reversed())
        .limit(threadCount)
        .map(
            times ->
                "%s %d+%d"
                    .formatted(
                        times.threadName.replace("currant-", ""),
                        100 * times.runNanos / elapsedNanos,
                        100 * times.runQueueNanos / elapsedNanos))
        .collect(Collectors.joining(", "));
  }

  private Map<Path, Times> readTimes() {
    Map<Path, Times> timesByTask = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(taskDirectory)) {
      for (Path task : tasks) {
        try {
          String[] fields = Files.readString(task.resolve("schedstat")).split(" ", -1);
          String threadName = Files.readString(task.resolve("comm")).strip();
          timesByTask.put(
              task, new Times(threadName, Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return timesByTask;
  }
}
