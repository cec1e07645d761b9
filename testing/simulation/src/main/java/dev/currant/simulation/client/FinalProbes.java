package dev.currant.simulation.client;

import dev.currant.history.ReadRecord;
import dev.currant.simulation.check.DiskCopyCheck;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import java.util.Optional;
import java.util.function.Supplier;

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

  /** Sends a write to every voter, and a read at confidence 1 to every node. */
  public void probeEveryNode() {
    for (Node node : shard.getNodes()) {
      if (!shard.getScenario().isReadReplica(node.getIndex())) {
        startProbe(0, () -> createProbe(true, node.getIndex()));
      }
      startProbe(0, () -> createProbe(false, node.getIndex()));
    }
  }

  private Call createProbe(boolean isWrite, int nodeIndex) {
    Call call = new Call(clients, isWrite, 0, shard.getScenario().getRegion(nodeIndex));
    call.nodeIndex = nodeIndex;
    call.pinned = true;
    return call;
  }

  /** Reads, by quorum, every key of which a client has seen a version. */
  public void readWrittenKeys(DiskCopyCheck diskCopyCheck) {
    for (int index = 0; index < shard.getScenario().keyCount; index++) {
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
          if (!call.hasSucceeded()) {
            lastFailure = call.toString();
            startProbe(RETRY_NANOS, callFactory);
          }
        };
    shard.getContext().events().scheduleAfter(delayNanos, () -> clients.sendCall(call));
  }
}
