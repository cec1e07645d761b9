package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static dev.currant.simulation.runtime.Durations.SECOND;

import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.JavaClientScenario;
import java.util.List;

/** The faults of an application's process, machine and connections. */
final class ClientFaults {
  private ClientFaults() {}

  static void injectFault(
      SimulationContext context, Application application, JavaClientScenario.FaultKind kind) {
    long endNanos =
        context.getNowNanos()
            + Durations.drawLogUniform(
                context.random(),
                (context.drawBoolean(0.5) ? 2 : 200) * MILLISECOND,
                3 * SECOND / 2);
    context
        .trace()
        .logLine("%s of %s, until %d ms".formatted(kind, application, endNanos / MILLISECOND));
    if (kind.affectsConnections()) {
      application.monitor.recordDisturbance(endNanos);
    }
    List<ClientSocket> sockets =
        application.machine.listSockets().stream().filter(_ -> context.drawBoolean(0.5)).toList();
    switch (kind) {
      case PAUSE -> application.machine.pauseProcess(endNanos, /* suspends= */ false);
      case SUSPEND -> application.machine.pauseProcess(endNanos, /* suspends= */ true);
      case SLEW -> application.machine.changeSlew();
      case INPUT_STALL -> sockets.forEach(socket -> socket.stallInputUntil(endNanos));
      case OUTPUT_STALL -> sockets.forEach(socket -> socket.stallOutputUntil(endNanos));
      case RESET -> sockets.forEach(ClientSocket::injectReset);
      case RESET_DURING_OUTPUT_STALL -> {
        sockets.forEach(socket -> socket.stallOutputUntil(endNanos));
        context
            .events()
            .scheduleAfter(
                context.drawUpTo(30 * MILLISECOND),
                () -> sockets.forEach(ClientSocket::injectReset));
      }
      case RESTART -> {
        sockets.forEach(socket -> socket.stallOutputUntil(endNanos));
        context
            .events()
            .scheduleAfter(context.drawUpTo(30 * MILLISECOND), () -> restartClient(application));
      }
    }
  }

  private static void restartClient(Application application) {
    if (application.canCall()) {
      application.closeClient();
      application.connectClient();
    }
  }
}
