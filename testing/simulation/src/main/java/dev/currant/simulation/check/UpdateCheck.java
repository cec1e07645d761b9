package dev.currant.simulation.check;

import dev.currant.history.ReadRecord;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that the operations of a key with atomic updates are linearizable.
 *
 * <p>Every value is unique, and every update returns the value that it found. So the versions give
 * the only order to try. It is valid if it agrees with real time, and if each operation found the
 * value of the last change before it. An update that is lost, applied twice, or applied despite a
 * definite error breaks the second rule. A rewrite gives a value a higher version, and is no
 * change.
 */
public final class UpdateCheck {
  /** The {@link Operation#observedId} of a plain write, and of an operation without a reply. */
  public static final int NO_OBSERVATION = Integer.MIN_VALUE;

  public static final int NO_SESSION = -1;

  /** Which earlier operations must not have a higher version, besides those of the session. */
  public enum Kind {
    /** With the next two: all of those kinds. */
    WRITE,
    UPDATE,
    QUORUM_READ,
    /** The acknowledged changes. */
    PROVEN_READ,
    /** None. */
    ESTIMATED_READ
  }

  /** Whether an operation has changed its key. */
  public enum Effect {
    NONE,
    UNKNOWN,
    APPLIED
  }

  /**
   * One completed request.
   *
   * @param valueId the value of a change, or {@link ReadRecord#MISSING_VALUE} for a delete
   * @param observedId the value that a read returned or an update found
   */
  public record Operation(
      Kind kind,
      int keyIndex,
      int sessionId,
      long sentNanos,
      long receivedNanos,
      Effect effect,
      int valueId,
      int observedId,
      long version) {
    private boolean hasReply() {
      return effect == Effect.APPLIED || observedId != NO_OBSERVATION;
    }

    private boolean restsOnNoClock() {
      return kind != Kind.PROVEN_READ && kind != Kind.ESTIMATED_READ;
    }

    /** Returns the highest version that the observed value can have had. */
    private long getObservedVersion() {
      return effect == Effect.APPLIED ? version - 1 : version;
    }
  }

  private final Map<Integer, List<Operation>> operationsByKey = new TreeMap<>();

  public void addOperation(Operation operation) {
    if (operation.kind == Kind.UPDATE
        && operation.effect == Effect.APPLIED
        && operation.observedId == NO_OBSERVATION) {
      throw new IllegalArgumentException(operation + " lacks the value that it found");
    }
    operationsByKey.computeIfAbsent(operation.keyIndex, _ -> new ArrayList<>()).add(operation);
  }

  /** Call it once every request has completed. */
  public void checkAllKeys() {
    for (List<Operation> operations : operationsByKey.values()) {
      checkObservations(operations);
      checkRealTimeOrder(operations.stream().filter(Operation::hasReply).toList());
    }
  }

  private static void checkRealTimeOrder(List<Operation> operations) {
    for (Operation later : operations) {
      for (Operation earlier : operations) {
        // A purge bound stands for the key's last delete.
        if (earlier.receivedNanos < later.sentNanos
            && earlier.version > later.getObservedVersion()
            && !(Versions.isPurgeBound(earlier.version)
                && later.observedId == ReadRecord.MISSING_VALUE)
            && mustFollow(earlier, later)) {
          throw new Violation("UPDATE_ORDER", later + " has a lower version than " + earlier);
        }
      }
    }
  }

  private static boolean mustFollow(Operation earlier, Operation later) {
    return (earlier.restsOnNoClock() && later.restsOnNoClock())
        || (earlier.effect == Effect.APPLIED && later.kind == Kind.PROVEN_READ)
        || (earlier.sessionId != NO_SESSION && earlier.sessionId == later.sessionId);
  }

  private static void checkObservations(List<Operation> operations) {
    TreeMap<Long, Operation> changesByVersion = new TreeMap<>();
    Map<Integer, Operation> writersByValue = new HashMap<>();
    Map<Integer, Long> firstVersionsByValue = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.effect != Effect.NONE) {
        writersByValue.put(operation.valueId, operation);
      }
      if (operation.effect == Effect.APPLIED) {
        firstVersionsByValue.put(operation.valueId, operation.version);
        if (changesByVersion.put(operation.version, operation) != null) {
          throw new Violation(
              "UPDATE_ORDER", operation + " shares its version with another change");
        }
      }
    }
    List<Operation> observers =
        operations.stream()
            .filter(operation -> operation.observedId != NO_OBSERVATION)
            .sorted(Comparator.comparingLong(Operation::getObservedVersion))
            .toList();
    for (Operation observer : observers) {
      long firstVersion = 0;
      if (observer.observedId != ReadRecord.MISSING_VALUE) {
        Operation writer = writersByValue.get(observer.observedId);
        firstVersion =
            firstVersionsByValue.computeIfAbsent(
                observer.observedId, _ -> observer.getObservedVersion());
        if (writer == null
            || writer.sentNanos > observer.receivedNanos
            || firstVersion > observer.getObservedVersion()) {
          throw new Violation(
              "UPDATE_VALUE",
              observer + " found a value that was not written by then; its writer is " + writer);
        }
      } else if (hasUnknownDelete(operations, observer.receivedNanos)) {
        continue;
      }
      for (Operation change :
          changesByVersion
              .subMap(firstVersion, false, observer.getObservedVersion(), true)
              .reversed()
              .values()) {
        if (change.valueId == observer.observedId) {
          break;
        }
        if (!canFollow(change, observer, operations)) {
          throw new Violation("LOST_UPDATE", observer + " missed " + change);
        }
      }
    }
  }

  private static boolean hasUnknownDelete(List<Operation> operations, long maxSentNanos) {
    return operations.stream()
        .anyMatch(
            operation ->
                operation.effect == Effect.UNKNOWN
                    && operation.valueId == ReadRecord.MISSING_VALUE
                    && operation.sentNanos <= maxSentNanos);
  }

  /**
   * Returns whether a plain write can be ordered after {@code observer} despite its lower version:
   * directly before a concurrent one, unless a linearizable operation has found its value.
   */
  private static boolean canFollow(
      Operation change, Operation observer, List<Operation> operations) {
    return change.kind == Kind.WRITE
        && (change.valueId == ReadRecord.MISSING_VALUE
            || operations.stream()
                .noneMatch(other -> other.restsOnNoClock() && other.observedId == change.valueId))
        && operations.stream()
            .anyMatch(
                other ->
                    other.kind == Kind.WRITE
                        && other.sentNanos < change.receivedNanos
                        && (other.effect == Effect.UNKNOWN || other.version > observer.version));
  }
}
