package dev.currant.storage.peer;

import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The progress of the current fetch, for {@code INFO} and the log. Thread-safe. */
final class CatchUpProgress {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpProgress.class);
  private static final long REPORT_INTERVAL_NANOS = 2_000_000_000L;
  private static final String IDLE_PHASE = "idle";

  private String phase = IDLE_PHASE;
  private int donorIndex;
  private long totalUnits;
  private long doneUnits;
  private long initialUnits;
  private long startNanos;
  private long lastReportNanos;
  private long receivedBytes;
  private long receivedRows;
  private boolean hasMetFullDisk;

  /** The units are slots for a snapshot and bytes for a replay. */
  synchronized void startPhase(String name, int donor, long alreadyDoneUnits, long allUnits) {
    phase = name;
    donorIndex = donor;
    totalUnits = Math.max(1, allUnits);
    doneUnits = alreadyDoneUnits;
    initialUnits = alreadyDoneUnits;
    startNanos = System.nanoTime();
    lastReportNanos = startNanos;
  }

  synchronized void addProgress(long unitCount, long rowCount, long sizeBytes) {
    doneUnits = Math.min(totalUnits, doneUnits + unitCount);
    receivedRows += rowCount;
    receivedBytes += sizeBytes;
    if (System.nanoTime() - lastReportNanos > REPORT_INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      LOG.info(
          "Catching up by {} from replica {}: {}% done, {} rows received, about {} s left",
          phase, donorIndex, getPercent(), receivedRows, estimateSecondsLeft());
    }
  }

  synchronized void recordFullDisk() {
    hasMetFullDisk = true;
  }

  synchronized boolean hasMetFullDisk() {
    return hasMetFullDisk;
  }

  synchronized void finishFetch() {
    phase = IDLE_PHASE;
  }

  synchronized void describeStatus(Map<String, String> status) {
    status.put("catch_up_phase", phase);
    if (!phase.equals(IDLE_PHASE)) {
      status.put("catch_up_donor", Integer.toString(donorIndex));
      status.put("catch_up_percent", Long.toString(getPercent()));
      status.put("catch_up_seconds_left", Long.toString(estimateSecondsLeft()));
    }
    describeTotals("catch_up_received", status);
  }

  synchronized void describeTotals(String prefix, Map<String, String> status) {
    status.put(prefix + "_rows", Long.toString(receivedRows));
    status.put(prefix + "_bytes", Long.toString(receivedBytes));
  }

  private long getPercent() {
    return 100 * doneUnits / totalUnits;
  }

  /** Returns -1 before the first progress. */
  private long estimateSecondsLeft() {
    if (doneUnits == initialUnits) {
      return -1;
    }
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    return (long) Math.ceil(elapsedSeconds * (totalUnits - doneUnits) / (doneUnits - initialUnits));
  }
}
