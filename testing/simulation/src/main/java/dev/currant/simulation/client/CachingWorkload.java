package dev.currant.simulation.client;

import dev.currant.history.Operation;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.load.ZipfDistribution;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The traffic and the faults of one {@link CachingClient} per region. Each cache is also asked for
 * a key at the worst moments: right after a write of it is acknowledged anywhere, and right after a
 * session has seen it, here or in another region.
 */
public final class CachingWorkload {
  private static final int FIRST_SESSION_ID = 1_000;
  private static final int MAX_KEY_COUNT = 24;
  private static final int RECENT_WRITE_COUNT = 500;
  private static final double COLD_KEY_PROBABILITY = 0.3;
  private static final double WRITE_PROBABILITY = 0.03;
  private static final double MIGRATION_PROBABILITY = 0.1;
  private static final double FAULT_PROBABILITY = 0.003;
  private static final long MAX_SLEW_PPM = 83_333;
  private static final List<Double> CONFIDENCES = List.of(0.0, 0.0, 0.999, 0.999, 0.999, 1.0);

  private final Scenario scenario;
  private final SimulationContext context;
  private final SessionToken emptyToken;
  private final ZipfDistribution keys;
  private final List<CachingClient> cachingClients = new ArrayList<>();
  private final IntArrayList writtenKeyIndexes = new IntArrayList();
  private final long[] slewPpmByRegion;
  private int nextSessionId = FIRST_SESSION_ID;

  public CachingWorkload(Shard shard, Clients clients) {
    this.scenario = shard.getScenario();
    this.context = shard.getContext();
    this.emptyToken = new SessionToken("simulation", scenario.replicaCount);
    this.keys = new ZipfDistribution(Math.min(MAX_KEY_COUNT, scenario.keyCount), 0.99);
    this.slewPpmByRegion = new long[scenario.replicaCount];
    for (int regionIndex = 0; regionIndex < scenario.replicaCount; regionIndex++) {
      cachingClients.add(new CachingClient(shard, clients, regionIndex, emptyToken));
    }
    Session noSession = new Session(Operation.NO_SESSION, emptyToken);
    clients.setAcknowledgementListener(
        keyIndex -> {
          writtenKeyIndexes.add(keyIndex);
          runNext(() -> cachingClients.forEach(client -> client.tryCache(noSession, keyIndex)));
        });
  }

  public void scheduleTraffic() {
    cachingClients.forEach(client -> scheduleCall(client, createSession()));
  }

  private void scheduleCall(CachingClient client, Session session) {
    long delayNanos =
        1
            + (long)
                (context.random().nextExponential()
                    * Durations.SECOND
                    / scenario.cachedCallsPerSecond);
    if (context.getNowNanos() + delayNanos < scenario.getTrafficEndNanos()) {
      context
          .events()
          .scheduleAfter(
              delayNanos,
              () -> {
                startCall(client, session);
                scheduleCall(client, session);
              });
    }
  }

  private void startCall(CachingClient client, Session residentSession) {
    if (!writtenKeyIndexes.isEmpty()) {
      // A lookup without a fill finds a row whose change was never listed.
      int age = context.random().nextInt(Math.min(RECENT_WRITE_COUNT, writtenKeyIndexes.size()));
      client.tryCache(residentSession, writtenKeyIndexes.peekInt(age));
    }
    int keyIndex =
        context.drawBoolean(COLD_KEY_PROBABILITY)
            ? context.random().nextInt(scenario.keyCount)
            : keys.drawKeyIndex(context.random());
    boolean isWrite = context.drawBoolean(WRITE_PROBABILITY);
    boolean migrates = isWrite || context.drawBoolean(MIGRATION_PROBABILITY);
    Session session = migrates ? createSession() : residentSession;
    Runnable onSuccess =
        () ->
            runNext(
                () -> {
                  client.tryCache(session, keyIndex);
                  if (migrates) {
                    CachingClient other =
                        cachingClients.get(context.random().nextInt(cachingClients.size()));
                    other.readKey(
                        new Session(session.id(), client.exportToken(session)),
                        keyIndex,
                        0,
                        () -> {});
                  }
                });
    if (isWrite) {
      client.writeKey(session, keyIndex, onSuccess);
    } else {
      client.readKey(
          session,
          keyIndex,
          CONFIDENCES.get(context.random().nextInt(CONFIDENCES.size())),
          onSuccess);
    }
    if (context.drawBoolean(FAULT_PROBABILITY)) {
      injectFault(client);
    }
  }

  private void injectFault(CachingClient client) {
    // Only a node's reads rely on the client's clock to detect a stop of its own.
    boolean mayChangeClock = !scenario.stopsNodeClock() || !scenario.isWithinTimingAssumption();
    if (mayChangeClock && context.drawBoolean(0.3)) {
      long slewPpm = context.random().nextInt(-1, 2) * MAX_SLEW_PPM;
      client.clock.changeSlew(slewPpm - slewPpmByRegion[client.regionIndex]);
      slewPpmByRegion[client.regionIndex] = slewPpm;
    } else {
      client.pauseProcess(
          Durations.drawLogUniform(context.random(), Durations.MILLISECOND, Durations.SECOND),
          mayChangeClock && context.drawBoolean(0.5));
    }
  }

  private Session createSession() {
    return new Session(nextSessionId++, emptyToken);
  }

  private void runNext(Runnable action) {
    context.events().scheduleAfter(1, action);
  }
}
