package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.protocol.ErrorDetails;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.scenario.FaultKind;
import dev.currant.simulation.scenario.ServerScenario;
import dev.currant.simulation.server.ServerFaultInjector;

/** Checks that a command got an error, or a late reply, only where the documentation allows it. */
record ReplyCheck(ServerScenario scenario, ServerFaultInjector faults) {
  /** After a fault, this covers retransmissions, reconnections and the refusals after a pause. */
  private static final long SETTLING_NANOS = 700 * MILLISECOND;

  /** A page waits for a worker for at least 100 ms. */
  private static final long MAX_LATENESS_NANOS = 150 * MILLISECOND;

  void checkReply(Command command) {
    checkErrors(command, command.reply);
    long deadlineNanos = command.sentNanos + command.deadlineMillis * MILLISECOND;
    if (command.deadlineMillis > 0
        && !command.pipelined
        && !command.reply.equals(RespValue.CLOSED)
        && command.receivedNanos > deadlineNanos + MAX_LATENESS_NANOS
        && command.getConnection().wasConnectedAt(command.sentNanos)
        && !scenario.pausesIoThreads()
        && !scenario.hasFault(FaultKind.REPLICA_THREAD_PAUSE)) {
      throw new Violation("LATE_REPLY", command.toString());
    }
  }

  private void checkErrors(Command command, RespValue reply) {
    reply.elements().forEach(element -> checkErrors(command, element));
    boolean isAllowed =
        switch (reply.getErrorName()) {
          case "" -> true;
          case "MOVED" -> mayRedirect(command);
          case "ERR" -> reply.getText().endsWith(ErrorDetails.CURSOR_EXPIRED);
          case "CLOSED" ->
              command.getConnection().closedByClient
                  || isDisturbedSince(command.getConnection().openedNanos);
          case "BUSY", "DEADLINE", "UNAVAILABLE", "UNKNOWN" ->
              mayFail(command)
                  && !reply.getErrorName().equals(command.isWrite() ? "DEADLINE" : "UNKNOWN");
          default -> false;
        };
    if (!isAllowed) {
      throw new Violation("UNEXPECTED_ERROR", command.toString());
    }
  }

  /** With {@code CLOCK}, a wait behind the commands of a paused connection counts too. */
  private boolean mayFail(Command command) {
    return command.deadlineMillis > 0
        || command.misrouted
        || (command.pipelined && command.arguments.contains("CLOCK"))
        || isDisturbedSince(command.busySinceNanos);
  }

  private static boolean mayRedirect(Command command) {
    return !command.isWrite()
        && !command.tagged
        && !command.followsForeignKey
        && !command.sharesSegmentWithNext
        && command.getConnection().node.hasBeenStoppingSince(command.sentNanos);
  }

  private boolean isDisturbedSince(long timeNanos) {
    return faults.getDisturbedUntilNanos() + SETTLING_NANOS > timeNanos;
  }
}
