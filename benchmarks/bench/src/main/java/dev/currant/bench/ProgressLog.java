package dev.currant.bench;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints a run's progress. Thread-safe. */
public record ProgressLog(PrintWriter output) {
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  public void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }

  public void printEvent(Timeline timeline, String text) {
    printLine("%5.0f s  %s", timeline.getElapsedSeconds(), text);
  }

  /** Runs {@code pass} and prints its rate; {@code verb} is in the past tense. */
  public void timeKeyPass(String verb, int keyCount, TaskGroup.Task pass)
      throws IOException, InterruptedException {
    Timeline stopwatch = new Timeline(System.nanoTime());
    pass.runTask();
    double seconds = stopwatch.getElapsedSeconds();
    printLine("%s %,d keys in %.1f s (%,.0f/s)", verb, keyCount, seconds, keyCount / seconds);
  }

  /**
   * Returns the timeline of a run whose warm-up can start now.
   *
   * @param startTime when the measurement starts, or null for the end of the warm-up
   */
  public Timeline announceTimeline(Scenario scenario, @Nullable Instant startTime) {
    Duration warmUp = Duration.ofNanos(Timeline.convertToNanos(scenario.warmUpSeconds()));
    Instant now = Instant.now();
    Duration delay = startTime == null ? warmUp : Duration.between(now, startTime);
    if (delay.compareTo(warmUp) < 0) {
      throw new IllegalStateException(
          "the start time %s leaves no time for the warm-up; the catalog was loaded at %s"
              .formatted(startTime, now));
    }
    Timeline timeline = new Timeline(System.nanoTime() + delay.toNanos());
    printLine(
        "warming up for %.0f s; the measurement starts at %s",
        scenario.warmUpSeconds(), now.plus(delay).truncatedTo(ChronoUnit.MILLIS));
    return timeline;
  }
}
