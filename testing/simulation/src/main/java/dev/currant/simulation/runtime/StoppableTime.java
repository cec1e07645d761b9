package dev.currant.simulation.runtime;

/** True time without the stops of one clock, and with or without its slews. */
final class StoppableTime {
  private final SimulationContext context;
  private long earlierStoppedNanos;
  private long stopStartNanos;
  private long stopEndNanos;
  private long slewPpm;
  private long slewStartNanos;
  private long earlierSlewNanos;

  StoppableTime(SimulationContext context) {
    this.context = context;
  }

  long getElapsedNanos() {
    return context.getNowNanos() - getStoppedNanos();
  }

  long getSlewedNanos() {
    long elapsedNanos = getElapsedNanos();
    return elapsedNanos + earlierSlewNanos + (elapsedNanos - slewStartNanos) * slewPpm / 1_000_000;
  }

  void changeSlew(long changePpm) {
    earlierSlewNanos = getSlewedNanos() - getElapsedNanos();
    slewStartNanos = getElapsedNanos();
    slewPpm += changePpm;
  }

  void stopUntil(long endNanos) {
    earlierStoppedNanos = getStoppedNanos();
    stopStartNanos = context.getNowNanos();
    stopEndNanos = Math.max(stopEndNanos, Math.max(endNanos, stopStartNanos));
  }

  long getStopEndNanos() {
    return stopEndNanos;
  }

  private long getStoppedNanos() {
    return earlierStoppedNanos + Math.min(context.getNowNanos(), stopEndNanos) - stopStartNanos;
  }
}
