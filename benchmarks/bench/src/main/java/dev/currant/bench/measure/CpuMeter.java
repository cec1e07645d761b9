package dev.currant.bench.measure;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums the CPU time of processes that may be killed and replaced between samples. One thread owns
 * it.
 */
public final class CpuMeter {
  private final Map<Long, Duration> latestByPid = new HashMap<>();
  private final double initialSeconds;

  public CpuMeter(List<Long> pids) {
    sampleProcesses(pids);
    initialSeconds = sumSeconds();
  }

  public void sampleProcesses(List<Long> pids) {
    for (long pid : pids) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(duration -> latestByPid.put(pid, duration));
    }
  }

  /** Returns the CPU seconds between construction and the latest sample. */
  public double computeCpuSeconds() {
    return sumSeconds() - initialSeconds;
  }

  private double sumSeconds() {
    return latestByPid.values().stream().mapToLong(Duration::toNanos).sum() / 1e9;
  }
}
