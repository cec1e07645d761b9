package dev.currant.simulation.update;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.history.ReadRecord;
import dev.currant.simulation.check.UpdateCheck;
import dev.currant.simulation.check.UpdateCheck.Effect;
import dev.currant.simulation.check.UpdateCheck.Kind;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.KeySpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records requests for the {@link UpdateCheck}, and checks each session's order of writes. */
final class UpdateHistory {
  private static final Set<String> DEFINITE_ERRORS =
      Set.of("UNAVAILABLE", "BUSY", "DEADLINE", "MOVED");
  private static final Set<String> INDEFINITE_ERRORS = Set.of("UNKNOWN", "CLOSED");

  private final SimulationContext context;
  private final KeySpace keySpace;
  private final Cluster cluster;
  private final UpdateCheck check = new UpdateCheck();
  private final List<Request> requests = new ArrayList<>();
  private int openRequestCount;
  private int sessionCount;

  UpdateHistory(SimulationContext context, Cluster cluster) {
    this.cluster = cluster;
    this.context = context;
    this.keySpace = cluster.getShard(0).getKeySpace();
  }

  int createSessionId() {
    return sessionCount++;
  }

  /** Starts a request of a random kind. */
  Request drawRequest(int keyIndex, int sessionId) {
    Kind kind =
        context.drawBoolean(0.8)
            ? Kind.UPDATE
            : context.drawElement(List.of(Kind.WRITE, Kind.ESTIMATED_READ));
    requests.add(new Request(kind, keyIndex, sessionId));
    openRequestCount++;
    return requests.getLast();
  }

  int getRequestCount() {
    return requests.size();
  }

  int getOpenRequestCount() {
    return openRequestCount;
  }

  void checkHistory() {
    check.checkAllKeys();
    Map<List<Integer>, Request> lastWrites = new HashMap<>();
    for (Request request : requests) {
      if (request.appliedVersion != 0 && request.sessionId != UpdateCheck.NO_SESSION) {
        Request earlier = lastWrites.put(List.of(request.sessionId, request.keyIndex), request);
        if (earlier != null && earlier.appliedVersion >= request.appliedVersion) {
          throw new Violation("UPDATE_ORDER", request + " has overtaken " + earlier);
        }
      }
    }
  }

  /** A request whose value, if it writes one, is its index. */
  final class Request {
    final Kind kind;
    private final int keyIndex;
    private final int sessionId;
    private final int valueId = requests.size();
    private final long sentNanos = context.getNowNanos();
    private final boolean precedesFinalization = !cluster.supportsUpdates();
    private long appliedVersion;

    private Request(Kind kind, int keyIndex, int sessionId) {
      this.kind = kind;
      this.keyIndex = keyIndex;
      this.sessionId = sessionId;
    }

    byte[] getKey() {
      return keySpace.getKey(keyIndex);
    }

    byte[] getValue() {
      return Integer.toString(valueId).getBytes(ISO_8859_1);
    }

    /** {@code foundValue} is ignored for a plain write. */
    void recordReply(@Nullable String foundValue, long version) {
      boolean isRead = kind == Kind.ESTIMATED_READ;
      int foundId = foundValue == null ? ReadRecord.MISSING_VALUE : Integer.parseInt(foundValue);
      appliedVersion = isRead ? 0 : version;
      recordOutcome(
          isRead ? Effect.NONE : Effect.APPLIED,
          kind == Kind.WRITE ? UpdateCheck.NO_OBSERVATION : foundId,
          version);
    }

    /** {@code message} starts with the error's code. */
    void recordError(String message) {
      String code = message.split(" ", 2)[0];
      context.trace().logLine(this + " got " + message);
      boolean awaitsUpgrade = precedesFinalization && message.matches("ERR .*finalize-upgrade.*");
      if (!awaitsUpgrade && !DEFINITE_ERRORS.contains(code) && !INDEFINITE_ERRORS.contains(code)) {
        throw new Violation("UPDATE_ERROR", this + " got " + message);
      }
      boolean mayApply = kind != Kind.ESTIMATED_READ && INDEFINITE_ERRORS.contains(code);
      recordOutcome(mayApply ? Effect.UNKNOWN : Effect.NONE, UpdateCheck.NO_OBSERVATION, 0);
    }

    private void recordOutcome(Effect effect, int observedId, long version) {
      var operation =
          new UpdateCheck.Operation(
              kind,
              keyIndex,
              sessionId,
              sentNanos,
              context.getNowNanos(),
              effect,
              valueId,
              observedId,
              version);
      context.trace().recordValue(version);
      if (context.trace().isLogging()) {
        context.trace().logLine(operation.toString());
      }
      check.addOperation(operation);
      openRequestCount--;
    }

    @Override
    public String toString() {
      return "%s %d of key%d in session %d".formatted(kind, valueId, keyIndex, sessionId);
    }
  }
}
