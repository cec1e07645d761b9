package dev.currant.bench.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Converts between {@link System#nanoTime} and scenario time.
 *
 * @param originNanos the end of the warm-up
 */
public record Timeline(long originNanos) {
  public static long convertToNanos(double seconds) {
    return (long) (seconds * 1e9);
  }

  public static void sleepSeconds(double seconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(convertToNanos(seconds));
  }

  public double convertToSeconds(long timeNanos) {
    return (timeNanos - originNanos) / 1e9;
  }

  public double getElapsedSeconds() {
    return convertToSeconds(System.nanoTime());
  }

  public void sleepUntil(double seconds) throws InterruptedException {
    sleepSeconds(seconds - getElapsedSeconds());
  }
}
