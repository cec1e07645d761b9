package dev.currant.simulation.node;

import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;

/**
 * Stalls the replica thread after some steps of its polls, in every poll or in some. Each step is
 * equally likely, whereas a random preemption point is inside whichever step has the most work.
 */
final class PollStalls {
  private static final int MAX_POLLS_PER_STALL = 4;

  private final SimulationContext context;
  private final SimulatedThread replicaThread;
  private int nextStepIndex;
  private long stalledStepMask;
  private long endNanos;
  private long maxStallNanos;
  private double stallProbability;

  PollStalls(SimulationContext context, SimulatedThread replicaThread) {
    this.context = context;
    this.replicaThread = replicaThread;
  }

  void startStalls(long endNanos, long maxStallNanos) {
    this.endNanos = Math.max(this.endNanos, endNanos);
    this.maxStallNanos = maxStallNanos;
    // One step in eight.
    stalledStepMask = context.random().longs(3).reduce(-1, (first, second) -> first & second);
    stallProbability = 1.0 / Durations.drawLogUniform(context.random(), 1, MAX_POLLS_PER_STALL);
  }

  void beginPoll() {
    nextStepIndex = 0;
  }

  /** A stall takes effect at the next preemption point. */
  void finishStep() {
    long nowNanos = context.getNowNanos();
    if ((stalledStepMask >> nextStepIndex++ & 1) != 0
        && nowNanos < endNanos
        && context.drawBoolean(stallProbability)) {
      replicaThread.pauseUntil(Math.min(endNanos, nowNanos + context.drawUpTo(maxStallNanos)));
    }
  }
}
