package dev.currant.simulation.traffic;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaReader;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.estimator.RiskModel;
import dev.currant.protocol.ErrorCode;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.EventQueue;
import java.util.SequencedMap;

/**
 * The far replica's gate as it would decide if it knew each key's true rates in the standard mix.
 * It takes the gap and the exposure from that replica's own explanation of a read.
 */
final class IdealGate implements RequestCallback<SequencedMap<String, String>> {
  private static final long SAMPLE_INTERVAL_NANOS = 7 * MILLISECOND + 1_001;

  private final TrafficPlan plan;
  private double gapSeconds;
  private double exposureSeconds;

  IdealGate(TrafficPlan plan) {
    this.plan = plan;
  }

  void sampleGapPeriodically(Replica replica, Shard shard) {
    ReplicaReader reader = replica.createReader(Runnable::run);
    int keyIndex = plan.getUnusedKey();
    byte[] key = shard.getKeySpace().getKey(keyIndex);
    int slot = shard.getKeySpace().getSlot(keyIndex);
    EventQueue events = shard.getContext().events();
    events.scheduleAt(
        plan.convertToNanos(0),
        new Runnable() {
          @Override
          public void run() {
            reader.beginPipeline();
            reader.explainRead(key, slot, new RequestOptions(), IdealGate.this);
            events.scheduleAfter(SAMPLE_INTERVAL_NANOS, this);
          }
        });
  }

  @Override
  public void onSuccess(SequencedMap<String, String> fields) {
    String gapMillis = fields.getOrDefault("gap_ms", "");
    gapSeconds = gapMillis.equals("inf") ? Double.MAX_VALUE : Double.parseDouble(gapMillis) / 1000;
    exposureSeconds = Double.parseDouble(fields.getOrDefault("exposure_ms", "")) / 1000;
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    gapSeconds = 0;
  }

  /** Returns whether the read needs an estimate, and passes the risk limit and the exposure cap. */
  boolean wouldEstimate(int keyIndex, double confidence) {
    double writesInGap = RiskModel.countWritesInGap(StandardMix.WRITES_PER_SECOND, gapSeconds);
    return gapSeconds > 0
        && plan.mix.readKeys.getProbability(keyIndex) * writesInGap <= 1 - confidence
        && plan.mix.getWritesPerSecond(keyIndex) * exposureSeconds
            <= RiskModel.computeRiskLimit(confidence);
  }
}
