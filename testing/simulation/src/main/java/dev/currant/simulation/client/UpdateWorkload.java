package dev.currant.simulation.client;

import dev.currant.core.update.Update.Condition;
import dev.currant.history.ReadRecord;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sends atomic updates beside plain writes, deletes and batches of the same keys. A read in another
 * region follows each reply. Every update returns the value that it found, for {@code UpdateCheck}.
 */
public final class UpdateWorkload {
  private static final int MAX_GROUP_SIZE = 4;
  static final long LONG_TIMEOUT_NANOS = 5 * Durations.SECOND;

  /** Differs from the ids of the other clients' batches and sessions. */
  private static final int FIRST_ID = 1 << 28;

  private static final List<Condition> CONDITIONS =
      List.of(
          Condition.ALWAYS,
          Condition.ALWAYS,
          Condition.EQUAL,
          Condition.EQUAL,
          Condition.ABSENT,
          Condition.PRESENT);

  private final Scenario scenario;
  private final SimulationContext context;
  private final Clients clients;

  /** By key index: the value that the last reply has shown. */
  private final int[] knownValueIds;

  private int lastId = FIRST_ID;

  public UpdateWorkload(Shard shard, Clients clients) {
    this.scenario = shard.getScenario();
    this.context = shard.getContext();
    this.clients = clients;
    this.knownValueIds = new int[scenario.getTotalKeyCount()];
    Arrays.fill(knownValueIds, ReadRecord.MISSING_VALUE);
  }

  public void scheduleTraffic() {
    long delayNanos =
        (long)
            (context.random().nextExponential()
                * Durations.SECOND
                / scenario.updateTraffic.requestsPerSecond());
    if (context.getNowNanos() + delayNanos < scenario.getTrafficEndNanos()) {
      context.events().scheduleAfter(delayNanos, this::sendRequest);
    }
  }

  private void sendRequest() {
    int keyIndex = drawKeyIndex();
    int regionIndex = context.random().nextInt(scenario.replicaCount);
    boolean isPlain = context.drawBoolean(scenario.updateTraffic.plainWriteShare());
    boolean isGroup = context.drawBoolean(0.2);
    long timeoutNanos = drawTimeoutNanos();
    lastId++;
    List<Call> calls = new ArrayList<>();
    for (int count = isGroup ? 1 + context.random().nextInt(MAX_GROUP_SIZE) : 1;
        count > 0;
        count--) {
      Call call = new Call(clients, true, isPlain ? drawKeyIndex() : keyIndex, regionIndex);
      call.timeoutNanos = timeoutNanos;
      call.batchId = isGroup ? lastId : Call.NO_BATCH;
      if (!isGroup && context.drawBoolean(0.3)) {
        call.session = new Session(lastId, new SessionToken("simulation", scenario.replicaCount));
      }
      if (!isPlain) {
        call.condition = CONDITIONS.get(context.random().nextInt(CONDITIONS.size()));
        call.expectedId = knownValueIds[keyIndex];
      }
      call.completionListener = this::followReply;
      calls.add(call);
    }
    clients.sendCalls(calls);
    if (context.drawBoolean(0.5)) {
      clients.sendCall(createRead(keyIndex));
    }
    scheduleTraffic();
  }

  private void followReply(Call call) {
    if (call.hasSucceeded()) {
      knownValueIds[call.keyIndex] = call.isSkipped ? call.observedId : call.writeId;
    }
    Call read = createRead(call.keyIndex);
    if (call.session != null) {
      read.session = call.session;
      read.confidence = 0;
    }
    context.events().scheduleAfter(1, () -> clients.sendCall(read));
  }

  private Call createRead(int keyIndex) {
    Call read = new Call(clients, false, keyIndex, context.random().nextInt(scenario.replicaCount));
    if (context.drawBoolean(0.3)) {
      read.mode = ReadRecord.Mode.QUORUM;
    }
    return read;
  }

  /** The first key gets at least half of the requests. */
  private int drawKeyIndex() {
    return scenario.keyCount
        + (context.drawBoolean(0.5)
            ? 0
            : context.random().nextInt(scenario.updateTraffic.keyCount()));
  }

  private long drawTimeoutNanos() {
    if (context.drawBoolean(0.05)) {
      return 1 + context.drawUpTo(Call.DEFAULT_TIMEOUT_NANOS / 3);
    }
    return context.drawBoolean(0.3) ? LONG_TIMEOUT_NANOS : Call.DEFAULT_TIMEOUT_NANOS;
  }
}
