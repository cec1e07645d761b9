package dev.currant.simulation.update;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.Commands;
import dev.currant.client.CurrantClient;
import dev.currant.client.Expiry;
import dev.currant.client.RequestOptions;
import dev.currant.client.Update;
import dev.currant.client.UpdateResult;
import dev.currant.client.internal.MultiplexingClient;
import dev.currant.simulation.javaclient.ClientMachine;
import dev.currant.simulation.runtime.EventQueue;
import dev.currant.simulation.server.ServerCluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An application with the real Java client. */
final class JavaUpdater {
  private static final RequestOptions OPTIONS = RequestOptions.DEFAULT;

  private final UpdateHistory history;
  private final EventQueue events;
  private final ClientMachine machine;
  private final int defaultSessionId;
  private @Nullable CurrantClient client;

  JavaUpdater(ServerCluster cluster, UpdateHistory history, int regionIndex) {
    this.history = history;
    this.events = cluster.getContext().events();
    this.machine =
        new ClientMachine(
            cluster, regionIndex, cluster.getScenario().replicas.meanPointsPerPreemption);
    this.defaultSessionId = history.createSessionId();
  }

  /** Tries until a seed answers. */
  void connectClient() {
    var _ =
        MultiplexingClient.connectAsync(
                machine.drawSettings(/* nearCacheProbability= */ 0.3), machine)
            .whenComplete(
                (connected, failure) -> {
                  client = connected;
                  if (failure != null) {
                    events.scheduleAfter(100 * MILLISECOND, this::connectClient);
                  }
                });
  }

  /** Starts overlapping calls of one session, if the client is connected. */
  void startCalls(int keyIndex, int callCount, boolean usesNewSession) {
    if (client == null) {
      return;
    }

    Commands session = usesNewSession ? client.createSession() : client;
    int sessionId = usesNewSession ? history.createSessionId() : defaultSessionId;
    for (int index = 0; index < callCount; index++) {
      startCall(session, history.drawRequest(keyIndex, sessionId));
    }
  }

  private void startCall(Commands session, UpdateHistory.Request request) {
    switch (request.kind) {
      case UPDATE ->
          this.<UpdateResult<byte @Nullable []>>awaitCall(
              request,
              session.updateAsync(
                  request.getKey(), Update.getAndSet(request.getValue(), Expiry.NEVER), OPTIONS),
              result -> request.recordReply(decodeValue(result.value()), result.version()));
      case WRITE ->
          awaitCall(
              request,
              session.setAsync(request.getKey(), request.getValue(), OPTIONS),
              result -> request.recordReply(null, result.version()));
      default ->
          awaitCall(
              request,
              session.getAsync(request.getKey(), OPTIONS),
              result -> request.recordReply(result.getValueAsString(), result.getVersion()));
    }
  }

  /** The outcome has an event of its own, since the future would swallow a violation. */
  private <T> void awaitCall(
      UpdateHistory.Request request, CompletableFuture<T> future, Consumer<T> resultHandler) {
    var _ =
        future.whenComplete(
            (result, failure) ->
                events.scheduleAfter(
                    0,
                    failure == null
                        ? () -> resultHandler.accept(result)
                        : () -> request.recordError(String.valueOf(failure.getMessage()))));
  }

  private static @Nullable String decodeValue(byte @Nullable [] value) {
    return value == null ? null : new String(value, ISO_8859_1);
  }
}
