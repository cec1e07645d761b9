package dev.currant.simulation.client;

import dev.currant.core.update.Update;
import dev.currant.history.ReadRecord;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The calls after the last fault. A call that fails is replaced by a new one. */
public final class FinalProbes {
  private static final long RETRY_NANOS = 100 * Durations.MILLISECOND;
  private static final long FINAL_READ_INTERVAL_NANOS = 20 * Durations.MICROSECOND;

  private final Shard shard;
  private final Clients clients;
  private int openProbeCount;
  private String lastFailure = "no outcome";

  public FinalProbes(Shard shard, Clients clients) {
    this.shard = shard;
    this.clients = clients;
  }

  /**
   * Sends a write and an update of each updated key to every voter, and a read at confidence 1 to
   * every node.
   */
  public void probeEveryNode() {
    for (Node node : shard.getNodes()) {
      if (!shard.getScenario().isReadReplica(node.getIndex())) {
        startProbe(0, () -> createProbe(true, node.getIndex()));
        IntStream.range(
                shard.getScenario().keyCount, shard.getScenario().getFirstExpiringKeyIndex())
            .forEach(keyIndex -> startProbe(0, () -> createUpdateProbe(keyIndex, node.getIndex())));
      }
      startProbe(0, () -> createProbe(false, node.getIndex()));
    }
  }

  private Call createUpdateProbe(int keyIndex, int voterIndex) {
    Call call = new Call(clients, true, keyIndex, voterIndex);
    call.condition = Update.Condition.ALWAYS;
    call.timeoutNanos = UpdateWorkload.LONG_TIMEOUT_NANOS;
    return call;
  }

  private Call createProbe(boolean isWrite, int nodeIndex) {
    Call call = new Call(clients, isWrite, 0, shard.getScenario().getRegion(nodeIndex));
    call.nodeIndex = nodeIndex;
    call.pinned = true;
    return call;
  }

  /** Reads, by quorum, every key of which a client has seen a version. */
  public void readWrittenKeys(DiskCopyCheck diskCopyCheck) {
    for (int index = 0; index < shard.getScenario().getTotalKeyCount(); index++) {
      int keyIndex = index;
      if (diskCopyCheck.getExposedVersion(keyIndex) != 0) {
        startProbe(openProbeCount * FINAL_READ_INTERVAL_NANOS, () -> createFinalRead(keyIndex));
      }
    }
  }

  /** Describes the probes that have not succeeded yet, if there are any. */
  public Optional<String> findOpenProbes() {
    return openProbeCount == 0
        ? Optional.empty()
        : Optional.of(openProbeCount + " probes have not succeeded; last failure: " + lastFailure);
  }

  private Call createFinalRead(int keyIndex) {
    Call call = new Call(clients, false, keyIndex, keyIndex % shard.getScenario().replicaCount);
    call.mode = ReadRecord.Mode.FINAL;
    return call;
  }

  private void startProbe(long delayNanos, Supplier<Call> callFactory) {
    openProbeCount++;
    Call call = callFactory.get();
    call.completionListener =
        _ -> {
          openProbeCount--;
          if (!call.hasSucceeded() && !clients.precedesFinalization(call)) {
            lastFailure = call.toString();
            startProbe(RETRY_NANOS, callFactory);
          }
        };
    shard.getContext().events().scheduleAfter(delayNanos, () -> clients.sendCall(call));
  }
}
