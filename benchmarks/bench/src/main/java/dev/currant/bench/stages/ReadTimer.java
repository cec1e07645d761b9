package dev.currant.bench.stages;

import dev.currant.client.internal.trace.RequestTrace;
import java.util.EnumMap;
import java.util.Map;

/**
 * Collects the end of each {@link Stage} of one sampled read, as {@link System#nanoTime}. A page
 * keeps those of the request that ends last. Thread-safe.
 */
public final class ReadTimer {
  private final Map<Stage, Long> endNanosByStage = new EnumMap<>(Stage.class);
  private String readClass = "hit";
  private String nodeId = "";

  ReadTimer() {}

  /** Records a request of the Java client. Call it from the trace's listener. */
  public synchronized void recordTrace(RequestTrace trace) {
    long offsetNanos = System.nanoTime() - trace.finishNanos;
    boolean isAnswered = trace.sendNanos != 0;
    endNanosByStage.clear();
    nodeId = trace.nodeId;
    endNanosByStage.put(
        Stage.QUEUE, offsetNanos + (trace.startNanos == 0 ? trace.finishNanos : trace.startNanos));
    endNanosByStage.put(
        Stage.CACHE_WAIT,
        offsetNanos + (trace.enqueueNanos == 0 ? trace.finishNanos : trace.enqueueNanos));
    if (trace.enqueueNanos != 0) {
      endNanosByStage.put(
          Stage.SEND_DELAY,
          offsetNanos + (trace.firstSendNanos == 0 ? trace.finishNanos : trace.firstSendNanos));
    }
    if (isAnswered) {
      endNanosByStage.put(Stage.RETRY, offsetNanos + trace.sendNanos);
      endNanosByStage.put(
          Stage.ROUND_TRIP, offsetNanos + Math.min(trace.plannedPollNanos, trace.replyNanos));
      endNanosByStage.put(Stage.LATE_POLL, offsetNanos + trace.replyNanos);
    } else if (trace.firstSendNanos != 0) {
      endNanosByStage.put(Stage.ROUND_TRIP, offsetNanos + trace.finishNanos);
    }
    if (trace.attemptCount > 1) {
      readClass = "repeated";
    } else if (trace.hasAwaitedLease) {
      readClass = "lease_wait";
    } else {
      readClass = trace.enqueueNanos == trace.startNanos ? "sent" : "delayed_miss";
    }
  }

  /** Records a command of a stock client, which writes it as soon as it has encoded it. */
  public synchronized void recordCommand(String replyingNodeId, long encodeNanos, long replyNanos) {
    readClass = "sent";
    nodeId = replyingNodeId;
    endNanosByStage.put(Stage.QUEUE, encodeNanos);
    endNanosByStage.put(Stage.ROUND_TRIP, replyNanos);
  }

  synchronized String getReadClass() {
    return readClass;
  }

  synchronized String getNodeId() {
    return nodeId;
  }

  /** Returns durations that add up to the time from {@code scheduledNanos} to the receipt. */
  synchronized Map<Stage, Long> computeStageMicros(
      long scheduledNanos, long calledNanos, long receivedNanos) {
    endNanosByStage.put(Stage.GENERATOR, calledNanos);
    endNanosByStage.put(Stage.COMPLETION, receivedNanos);
    Map<Stage, Long> microsByStage = new EnumMap<>(Stage.class);
    long startMicros = 0;
    for (Stage stage : Stage.values()) {
      long endNanos = Math.min(receivedNanos, endNanosByStage.getOrDefault(stage, scheduledNanos));
      long endMicros = Math.max(startMicros, (endNanos - scheduledNanos) / 1000);
      microsByStage.put(stage, endMicros - startMicros);
      startMicros = endMicros;
    }
    return microsByStage;
  }
}
