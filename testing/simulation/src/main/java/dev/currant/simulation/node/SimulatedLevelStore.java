package dev.currant.simulation.node;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;

/** Writes the feature level to a node's disk after a delay, unless the process ends first. */
final class SimulatedLevelStore implements FeatureLevel.Store {
  private static final long WRITE_NANOS = 5 * Durations.MILLISECOND;

  private final SimulationContext context;
  private final Node node;

  SimulatedLevelStore(SimulationContext context, Node node) {
    this.context = context;
    this.node = node;
  }

  @Override
  public int getSupportedLevel() {
    return FeatureLevel.NEWEST;
  }

  @Override
  public int getStoredLevel() {
    return node.getDisk().getFeatureLevel();
  }

  @Override
  public void requestLevel(int level) {
    NodeProcess writer = node.getProcess();
    context
        .events()
        .scheduleAfter(
            WRITE_NANOS,
            () -> {
              if (writer != null && writer.equals(node.getProcess())) {
                node.getDisk().raiseFeatureLevel(level);
              }
            });
  }
}
