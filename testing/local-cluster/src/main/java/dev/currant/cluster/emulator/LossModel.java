package dev.currant.cluster.emulator;

import dev.currant.cluster.link.LinkSettings;
import java.util.random.RandomGenerator;

/**
 * Decides which packets of one flow are lost: independently, or in bursts of geometric length by a
 * two-state Markov chain (the Gilbert model). Owned by the flow's thread.
 */
final class LossModel {
  private final RandomGenerator random;
  private boolean wasLost;

  LossModel(RandomGenerator random) {
    this.random = random;
  }

  boolean sampleLoss(LinkSettings settings) {
    wasLost = settings.lossPercent() > 0 && random.nextDouble() < computeProbability(settings);
    return wasLost;
  }

  private double computeProbability(LinkSettings settings) {
    double lossRate = settings.lossPercent() / 100;
    // Independent loss already has bursts with a mean length of 1 / (1 - lossRate).
    if (settings.lossBurstPackets() * (1 - lossRate) <= 1) {
      return lossRate;
    }
    double burstEndProbability = 1 / settings.lossBurstPackets();
    return wasLost ? 1 - burstEndProbability : burstEndProbability * lossRate / (1 - lossRate);
  }
}
