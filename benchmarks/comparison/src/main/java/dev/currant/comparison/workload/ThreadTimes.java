package dev.currant.comparison.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures how long each thread of one process runs and waits for a core, from construction on. */
public final class ThreadTimes {
  private record Times(String threadName, long runNanos, long runQueueNanos, long sliceCount) {
    /** A {@code sign} of -1 subtracts. */
    Times addTimes(Times other, int sign) {
      return new Times(
          threadName,
          runNanos + sign * other.runNanos,
          runQueueNanos + sign * other.runQueueNanos,
          sliceCount + sign * other.sliceCount);
    }

    String getGroupName() {
      return threadName.replace("currant-", "").replaceAll("[-#\\d]+$", "");
    }
  }

  private static final Times NO_TIMES = new Times("", 0, 0, 0);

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
    return measureThreads()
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

  /**
   * Sums the threads of {@code processes} by name, and formats the busiest groups as "name
   * running/switches", in percent of a core and per second.
   */
  public static String formatThreadGroups(List<ThreadTimes> processes, int groupCount) {
    double elapsedSeconds = (System.nanoTime() - processes.getFirst().startNanos) / 1e9;
    Map<String, Times> timesByGroup = new HashMap<>();
    for (Times times : processes.stream().flatMap(ThreadTimes::measureThreads).toList()) {
      timesByGroup.merge(times.getGroupName(), times, (sum, next) -> sum.addTimes(next, 1));
    }
    return timesByGroup.values().stream()
        .sorted(Comparator.comparingLong(Times::runNanos).reversed())
        .limit(groupCount)
        .map(
            times ->
                "%s %.1f/%.0f"
                    .formatted(
                        times.getGroupName(),
                        times.runNanos / 1e7 / elapsedSeconds,
                        times.sliceCount / elapsedSeconds))
        .collect(Collectors.joining(", "));
  }

  private Stream<Times> measureThreads() {
    return readTimes().entrySet().stream()
        .map(
            task -> task.getValue().addTimes(startTimes.getOrDefault(task.getKey(), NO_TIMES), -1));
  }

  private Map<Path, Times> readTimes() {
    Map<Path, Times> timesByTask = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(taskDirectory)) {
      for (Path task : tasks) {
        try {
          String[] fields = Files.readString(task.resolve("schedstat")).strip().split(" ", -1);
          String threadName = Files.readString(task.resolve("comm")).strip();
          timesByTask.put(
              task,
              new Times(
                  threadName,
                  Long.parseLong(fields[0]),
                  Long.parseLong(fields[1]),
                  Long.parseLong(fields[2])));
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
