package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import java.util.List;

/** Sends writes with {@code CLOCK} that reach their node after their deadline, and must fail. */
record LateWriter(History history) {
  private static final long DEADLINE_MILLIS = 100;
  private static final long DELAY_NANOS = 3 * DEADLINE_MILLIS * MILLISECOND;

  void scheduleTraffic() {
    ServerScenario scenario = history.cluster.getScenario();
    long dueNanos =
        scenario.skipIdleInterval(
            history.context.getNowNanos() + history.context.drawUpTo(DELAY_NANOS));
    if (dueNanos < scenario.trafficEndNanos) {
      history.context.events().scheduleAt(dueNanos, this::startWrite);
    }
  }

  private void startWrite() {
    SimulationContext context = history.context;
    RecordedConnection connection = history.openConnection(history.cluster.drawMachine());
    connection.sendsClock = true;
    List<Integer> keyIndexes = List.of(context.random().nextInt(history.keys.size()));
    if (context.drawBoolean(0.3)) {
      connection.addKeyCommand(new Command("CGET"), keyIndexes, () -> {});
      connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
    }
    Command write = new Command("CSET");
    write.deadlineMillis = DEADLINE_MILLIS;
    connection.addKeyCommand(
        write,
        keyIndexes,
        () -> {
          connection.closeConnection();
          if (!write.reply.isError() && !history.replyCheck.isDisturbedSince(write.sentNanos)) {
            throw new Violation("LATE_WRITE", write.toString());
          }
        });
    context
        .events()
        .scheduleAfter(
            DELAY_NANOS, () -> connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS));
    scheduleTraffic();
  }
}
