package dev.currant.comparison;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a timed run against servers that are already running. */
final class MeasurementOptions {
  @Option(
      names = {"--pids", "--pid"},
      split = ",",
      description = "The processes whose CPU time is reported.")
  private List<Long> pids = List.of();

  @Option(names = "--duration-s", description = "The timed seconds of each run.")
  private int durationSeconds;

  MeasurementOptions(int defaultDurationSeconds) {
    durationSeconds = defaultDurationSeconds;
  }

  Duration getDuration() {
    return Duration.ofSeconds(durationSeconds);
  }

  List<ProcessHandle> findProcesses() {
    return pids.stream()
        .map(
            pid ->
                ProcessHandle.of(pid)
                    .orElseThrow(
                        () -> new IllegalArgumentException("no process has the pid " + pid)))
        .toList();
  }

  List<ProcessHandle> requireProcesses() {
    if (pids.isEmpty()) {
      throw new IllegalArgumentException("--pids is required");
    }
    return findProcesses();
  }
}
