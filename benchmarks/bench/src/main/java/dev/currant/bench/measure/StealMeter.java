package dev.currant.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures the time for which this virtual machine's cores waited for their host. */
public final class StealMeter {
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  private final long startNanos = System.nanoTime();
  private final double startStealSeconds;

  public StealMeter() throws IOException {
    startStealSeconds = readStealSeconds();
  }

  /** Returns the mean number of waiting cores since the construction; NaN except on Linux. */
  public double computeStealCores() throws IOException {
    return (readStealSeconds() - startStealSeconds) * 1e9 / (System.nanoTime() - startNanos);
  }

  static double parseStealSeconds(String cpuLine) {
    return Long.parseLong(cpuLine.split(" +", -1)[STEAL_FIELD_INDEX]) / TICKS_PER_SECOND;
  }

  private static double readStealSeconds() throws IOException {
    return Files.exists(STATISTICS_FILE)
        ? parseStealSeconds(Files.readAllLines(STATISTICS_FILE).getFirst())
        : Double.NaN;
  }
}
