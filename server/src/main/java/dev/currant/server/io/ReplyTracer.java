package dev.currant.server.io;

import dev.currant.core.api.WaitReason;
import dev.currant.server.metrics.ReadTrace;
import dev.currant.server.metrics.RequestWait;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one connection's sampled reads to its socket. Owned by its I/O thread. */
final class ReplyTracer {
  private @Nullable ReadTrace nextTrace;
  private @Nullable List<ReadTrace> encodedTraces;

  /** Sets the trace of the reply that the queue gets next. */
  void setNextTrace(ReadTrace trace) {
    nextTrace = trace;
  }

  @Nullable ReadTrace takeNextTrace() {
    ReadTrace trace = nextTrace;
    if (trace != null) {
      nextTrace = null;
    }
    return trace;
  }

  static void recordCompletion(ReadTrace trace, @Nullable RequestWait longestWait) {
    trace.recordCompletion(longestWait == null ? WaitReason.NONE : longestWait.reason());
  }

  void recordEncoding(@Nullable ReadTrace trace) {
    if (trace != null) {
      trace.recordEncoding();
      if (encodedTraces == null) {
        encodedTraces = new ArrayList<>(2);
      }
      encodedTraces.add(trace);
    }
  }

  /** Records that the encoded replies have been offered to the socket. */
  void recordSend() {
    if (encodedTraces != null) {
      encodedTraces.forEach(ReadTrace::recordSend);
      encodedTraces = null;
    }
  }
}
