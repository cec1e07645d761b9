package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.protocol.SessionToken;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerMachine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Follows {@code CHANGES} from node to node, and checks that no caught-up pass has a gap. */
final class FeedReader {
  private static final String START_CURSOR = "NOW";
  private static final long NOT_CAUGHT_UP = Long.MAX_VALUE;

  private final History history;
  private final SimulationContext context;
  private final NodeConnections connections;
  private final @Nullable SessionToken session;
  private final long maxPassIntervalNanos;
  private final double hopProbability;
  private final long[] receivedVersions;
  private ServerMachine node;
  private String cursor = START_CURSOR;

  /** The feed must have every row that was first installed after this time. */
  private long subscribedNanos = NOT_CAUGHT_UP;

  private long[] expectedVersions;
  private boolean stopRequested;
  private boolean inFinalPass;
  private boolean finished;

  FeedReader(History history, long maxPassIntervalNanos) {
    this.history = history;
    this.context = history.context;
    this.connections = new NodeConnections(history, /* sendsClock= */ true);
    this.session = context.drawBoolean(0.5) ? history.createSession() : null;
    this.maxPassIntervalNanos = maxPassIntervalNanos;
    this.hopProbability = context.drawBoolean(0.5) ? 0.02 : 0.5;
    this.receivedVersions = new long[history.keys.size()];
    this.expectedVersions = receivedVersions.clone();
    this.node = history.cluster.drawMachine();
  }

  void startPass() {
    inFinalPass = stopRequested;
    expectedVersions = history.copyAcknowledgedVersions();
    if (inFinalPass) {
      Arrays.setAll(
          expectedVersions,
          keyIndex ->
              history.commits.findHighestVersion(
                  keyIndex, commit -> commit.installedNanos() < context.getNowNanos() - SECOND));
    }
    requestPage();
  }

  /** Ends the reader after one more pass, which must also have the unacknowledged writes. */
  void requestStop() {
    stopRequested = true;
  }

  boolean isFinished() {
    return finished;
  }

  private void requestPage() {
    if (context.drawBoolean(hopProbability)) {
      node = history.cluster.drawMachine();
    }
    Command command =
        new Command("CHANGES").addArguments(cursor, "COUNT", context.drawBoolean(0.5) ? 2 : 100);
    command.session = session;
    command.tagged = context.drawBoolean(0.5);
    RecordedConnection connection = connections.getConnection(node);
    connection.addCommand(
        command,
        reply -> {
          if (reply.isError()) {
            handleError(command);
          } else {
            receivePage(command);
          }
        });
    connection.flushCommands(PipelineClient.DEFAULT_TIMEOUT_NANOS);
  }

  private void handleError(Command command) {
    if (command.reply.getErrorName().equals("ERR")) {
      if (!history.cluster.getScenario().mayExpireCursors()) {
        throw new Violation("CHANGES", "no purge or retention explains the expiry: " + command);
      }
      cursor = START_CURSOR;
      subscribedNanos = NOT_CAUGHT_UP;
    }
    node = history.cluster.drawMachine();
    context.events().scheduleAfter(context.drawUpTo(100 * MILLISECOND), this::requestPage);
  }

  private void receivePage(Command command) {
    RespValue reply = command.reply;
    cursor = reply.getElement(0).getText();
    for (RespValue row : reply.getElement(2).elements()) {
      int keyIndex = history.keys.indexOf(row.getElement(0).getText());
      long version = row.getElement(2).parseVersion();
      command.getConnection().recordRead(command, keyIndex, row.getElement(1).text(), version);
      receivedVersions[keyIndex] = Math.max(receivedVersions[keyIndex], version);
    }
    if (reply.getElement(1).parseNumber() == 0) {
      context.events().scheduleAfter(0, this::requestPage);
      return;
    }
    checkPass(command);
    subscribedNanos = Math.min(subscribedNanos, context.getNowNanos());
    finished = inFinalPass;
    if (!finished) {
      ServerScenario scenario = history.cluster.getScenario();
      long dueNanos =
          scenario.skipIdleInterval(context.getNowNanos() + context.drawUpTo(maxPassIntervalNanos));
      context
          .events()
          .scheduleAt(
              Math.min(
                  dueNanos,
                  Math.max(scenario.trafficEndNanos, context.getNowNanos() + 100 * MILLISECOND)),
              this::startPass);
    }
  }

  private void checkPass(Command lastPage) {
    for (int keyIndex = 0; keyIndex < receivedVersions.length; keyIndex++) {
      long expectedVersion = expectedVersions[keyIndex];
      if (receivedVersions[keyIndex]
          < history.commits.findHighestVersion(
              keyIndex,
              commit ->
                  commit.version() == expectedVersion
                      && commit.installedNanos() > subscribedNanos)) {
        throw new Violation(
            "CHANGES",
            "version %x of key%d is missing after %s"
                .formatted(expectedVersion, keyIndex, lastPage));
      }
    }
  }
}
