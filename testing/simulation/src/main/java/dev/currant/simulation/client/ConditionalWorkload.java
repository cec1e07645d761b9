package dev.currant.simulation.client;

import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;

/**
 * Races conditional writes against plain ones with long deadlines, as a resumed import does. It
 * uses the last {@link Scenario#conditionalKeyCount} keys in turn, since a key with other traffic
 * would fail every condition.
 */
public final class ConditionalWorkload {
  private static final long RACE_INTERVAL_NANOS = 20 * Durations.MILLISECOND;
  private static final long MAX_LEAD_NANOS = 300 * Durations.MILLISECOND;

  /** Outlasts most faults. */
  private static final long TIMEOUT_NANOS = 10 * Durations.SECOND;

  /** Differs from the ids of the other clients' batches. */
  private static final int FIRST_BATCH_ID = 1 << 29;

  private final Scenario scenario;
  private final SimulationContext context;
  private final Clients clients;

  /** By key index: the highest version that was acknowledged to this client. */
  private final long[] knownVersions;

  private int raceCount;

  public ConditionalWorkload(Shard shard, Clients clients) {
    this.scenario = shard.getScenario();
    this.context = shard.getContext();
    this.clients = clients;
    this.knownVersions = new long[scenario.keyCount];
  }

  public void scheduleTraffic() {
    if (context.getNowNanos() + RACE_INTERVAL_NANOS + MAX_LEAD_NANOS
        < scenario.getTrafficEndNanos()) {
      context.events().scheduleAfter(RACE_INTERVAL_NANOS, this::startRace);
    }
  }

  private void startRace() {
    int keyIndex = scenario.keyCount - 1 - raceCount++ % scenario.conditionalKeyCount;
    long knownVersion = knownVersions[keyIndex];
    Call rival = createWrite(keyIndex);
    if (context.drawBoolean(0.1)) {
      rival.maxReplacedVersion = knownVersion;
    } else if (context.drawBoolean(0.2)) {
      rival.batchId = FIRST_BATCH_ID + raceCount;
    }
    clients.sendCall(rival);
    Call conditional = createWrite(keyIndex);
    conditional.maxReplacedVersion = knownVersion;
    context
        .events()
        .scheduleAfter(context.drawUpTo(MAX_LEAD_NANOS), () -> clients.sendCall(conditional));
    scheduleTraffic();
  }

  private Call createWrite(int keyIndex) {
    Call call = new Call(clients, true, keyIndex, context.random().nextInt(scenario.replicaCount));
    call.timeoutNanos = TIMEOUT_NANOS;
    call.completionListener =
        _ -> knownVersions[keyIndex] = Math.max(knownVersions[keyIndex], call.version);
    return call;
  }
}
