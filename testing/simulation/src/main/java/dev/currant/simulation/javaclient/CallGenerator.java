package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.history.ReadRecord;
import dev.currant.history.WriteRecord;
import dev.currant.simulation.load.ZipfDistribution;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.JavaClientScenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Draws the calls and the faults of the applications. It also uses a key at the worst moments:
 * right after a write of it has ended anywhere, and right after a session has seen it.
 */
final class CallGenerator {
  private static final List<Double> CONFIDENCES =
      List.of(0.0, 0.0, 1e-70, 0.999, 0.999, 0.999, 1.0);
  private static final RequestOptions ZERO_CONFIDENCE = RequestOptions.DEFAULT.withConfidence(0);
  private static final List<Integer> FALLBACK_MILLIS = List.of(0, 5, 5, 40);
  private static final int MAX_BATCH_KEY_COUNT = 8;
  private static final int MAX_BURST_WRITE_COUNT = 4;

  private final CallHistory history;
  private final SimulationContext context;
  private final JavaClientScenario scenario;
  private final List<Application> applications;
  private final ZipfDistribution keys;

  CallGenerator(CallHistory history, JavaClientScenario scenario, List<Application> applications) {
    this.history = history;
    this.context = history.context;
    this.scenario = scenario;
    this.applications = applications;
    this.keys = new ZipfDistribution(history.scenario.keyCount, 0.99);
  }

  void scheduleTraffic() {
    history.setWriteListener(this::followWrite);
    for (Application application : applications) {
      repeatAction(application, scenario.callsPerSecond, this::startCall);
      if (!scenario.faultKinds.isEmpty()) {
        repeatAction(application, scenario.faultsPerSecond, this::injectFault);
      }
    }
  }

  private void repeatAction(
      Application application, double ratePerSecond, Consumer<Application> action) {
    long delayNanos = 1 + (long) (context.random().nextExponential() * SECOND / ratePerSecond);
    long dueNanos =
        history.cluster.getScenario().skipIdleInterval(context.getNowNanos() + delayNanos);
    if (dueNanos < history.cluster.getScenario().trafficEndNanos) {
      context
          .events()
          .scheduleAt(
              dueNanos,
              () -> {
                if (application.canCall()) {
                  action.accept(application);
                }
                repeatAction(application, ratePerSecond, action);
              });
    }
  }

  /** A write follows at once, so that it meets the fault before the client has noticed that. */
  private void injectFault(Application application) {
    ClientFaults.injectFault(context, application, context.drawElement(scenario.faultKinds));
    runNext(application, () -> writeRepeatedly(application, drawKeyIndex(), MAX_BURST_WRITE_COUNT));
  }

  private void startCall(Application application) {
    if (context.drawBoolean(scenario.writeProbability)) {
      startWrite(application);
    } else if (context.drawBoolean(0.1)) {
      readAndMigrate(application.createSession(history.createSessionId(), null), drawKeyIndex());
    } else if (context.drawBoolean(0.01)) {
      application.startScan();
    } else if (context.drawBoolean(0.01)) {
      application.readChanges();
    } else if (context.drawBoolean(0.2)) {
      int[] keyIndexes =
          IntStream.generate(this::drawKeyIndex)
              .limit(1 + context.random().nextInt(MAX_BATCH_KEY_COUNT))
              .toArray();
      application.getDefaultSession().readBatch(keyIndexes, drawOptions());
    } else {
      application.getDefaultSession().readKey(drawKeyIndex(), drawOptions());
    }
  }

  private void startWrite(Application application) {
    int keyIndex = drawKeyIndex();
    if (context.drawBoolean(scenario.bulkProbability)) {
      application.startBulkLoad();
    } else if (context.drawBoolean(0.3)) {
      RecordedSession session = application.createSession(history.createSessionId(), null);
      var _ =
          session.writeKey(
              keyIndex,
              RequestOptions.DEFAULT,
              succeeded -> migrateSession(session, keyIndex, succeeded));
    } else {
      writeRepeatedly(application, keyIndex, context.drawBoolean(0.3) ? MAX_BURST_WRITE_COUNT : 1);
    }
  }

  /** Starts overlapping writes of one key in the default session, and cancels some. */
  private void writeRepeatedly(Application application, int keyIndex, int writeCount) {
    RequestOptions options = drawOptions().withBulk(context.drawBoolean(scenario.bulkProbability));
    CompletableFuture<?> future =
        application.getDefaultSession().writeKey(keyIndex, options, _ -> {});
    if (context.drawBoolean(0.05)) {
      context.events().scheduleAfter(drawDelayNanos(), () -> future.cancel(false));
    }
    if (writeCount > 1) {
      runLater(
          application,
          drawDelayNanos(),
          () -> writeRepeatedly(application, keyIndex, writeCount - 1));
    }
  }

  /** At confidence 0, only the token keeps the read from going backwards. */
  private void readAndMigrate(RecordedSession session, int keyIndex) {
    session.readKey(
        keyIndex,
        ZERO_CONFIDENCE,
        ReadRecord.Mode.DYNAMIC,
        succeeded -> migrateSession(session, keyIndex, succeeded && context.drawBoolean(0.6)));
  }

  private void migrateSession(RecordedSession session, int keyIndex, boolean migrates) {
    if (migrates) {
      String token = ((Session) session.commands()).exportToken();
      Application target = context.drawElement(applications);
      runNext(
          target, () -> readAndMigrate(target.createSession(session.sessionId(), token), keyIndex));
    }
  }

  private void followWrite(Write write) {
    if (write.outcome == WriteRecord.Outcome.ACKNOWLEDGED) {
      for (Application application : applications) {
        runNext(
            application,
            () -> application.getDefaultSession().readKey(write.keyIndex, RequestOptions.DEFAULT));
      }
    } else if (write.outcome == WriteRecord.Outcome.UNKNOWN) {
      Application application = context.drawElement(applications);
      runNext(application, () -> writeRepeatedly(application, write.keyIndex, /* writeCount= */ 1));
    }
  }

  private RequestOptions drawOptions() {
    RequestOptions options =
        RequestOptions.DEFAULT
            .withConfidence(context.drawElement(CONFIDENCES))
            .withQuorum(context.drawBoolean(0.02));
    if (history.scenario.startsFinalized() && context.drawBoolean(0.15)) {
      options = options.withFallback(Duration.ofMillis(context.drawElement(FALLBACK_MILLIS)));
    }
    return context.drawBoolean(0.1)
        ? options.withDeadline(Duration.ofMillis(context.random().nextInt(1, 300)))
        : options;
  }

  private int drawKeyIndex() {
    return keys.drawKeyIndex(context.random());
  }

  private long drawDelayNanos() {
    return Durations.drawLogUniform(context.random(), 10_000, 100 * MILLISECOND);
  }

  private void runNext(Application application, Runnable call) {
    runLater(application, /* delayNanos= */ 1, call);
  }

  private void runLater(Application application, long delayNanos, Runnable call) {
    if (context.getNowNanos() + delayNanos < history.cluster.getScenario().trafficEndNanos) {
      context
          .events()
          .scheduleAfter(
              delayNanos,
              () -> {
                if (application.canCall()) {
                  call.run();
                }
              });
    }
  }
}
