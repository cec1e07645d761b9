package dev.currant.simulation.resp;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.simulation.check.Violation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One promise of the form: an access that follows another of its key and group has no lower
 * version, and a write has a higher one.
 *
 * @param groupFinder returns what the two accesses must share, or null if the rule does not apply
 * @param inCommandOrder whether "follows" means being sent later, and not after the other's reply
 */
record OrderRule(
    String name,
    Function<KeyAccess, @Nullable Object> groupFinder,
    boolean inCommandOrder,
    Predicate<KeyAccess> bindsLaterAccesses,
    Predicate<KeyAccess> isBound) {
  /** The time for the end of a connection to reach the node that holds its write. */
  static final long CLOSE_DELAY_NANOS = 30 * MILLISECOND;

  /** {@code accesses} are those of one key that have versions, in the order of sending. */
  void checkOrder(List<KeyAccess> accesses) {
    List<KeyAccess> members =
        accesses.stream().filter(access -> groupFinder.apply(access) != null).toList();
    PriorityQueue<KeyAccess> unfinished =
        new PriorityQueue<>(Comparator.comparingLong(OrderRule::getEndNanos));
    Map<@Nullable Object, KeyAccess> newestByGroup = new HashMap<>();
    Map<@Nullable Object, KeyAccess> highestReportsByGroup = new HashMap<>();
    for (KeyAccess access : members) {
      while (!unfinished.isEmpty()
          && (inCommandOrder || getEndNanos(unfinished.element()) <= access.command.sentNanos)) {
        KeyAccess finished = unfinished.remove();
        Object group = groupFinder.apply(finished);
        newestByGroup.merge(
            group,
            finished,
            BinaryOperator.maxBy(Comparator.comparingLong(each -> each.minVersion)));
        highestReportsByGroup.merge(
            group,
            finished,
            BinaryOperator.maxBy(Comparator.comparingLong(each -> each.reportedVersion)));
      }
      if (isBound.test(access)) {
        Object group = groupFinder.apply(access);
        checkVersions(newestByGroup.get(group), access);
        checkReportedVersions(highestReportsByGroup.get(group), access);
      }
      if (bindsLaterAccesses.test(access)) {
        unfinished.add(access);
      }
    }
  }

  private static long getEndNanos(KeyAccess access) {
    return access.command.receivedNanos
        + (access.outcome == KeyAccess.Outcome.UNANSWERED ? CLOSE_DELAY_NANOS : 0);
  }

  private void checkVersions(@Nullable KeyAccess earlier, KeyAccess later) {
    if (earlier != null && later.maxVersion < earlier.minVersion + (later.isRead() ? 0 : 1)) {
      throw createViolation(earlier, later);
    }
  }

  /** A missing key reports a purge bound, which must not decrease on a connection. */
  private void checkReportedVersions(@Nullable KeyAccess earlier, KeyAccess later) {
    if (inCommandOrder
        && earlier != null
        && later.reportedVersion != KeyAccess.NO_VERSION
        && later.reportedVersion < earlier.reportedVersion) {
      throw createViolation(earlier, later);
    }
  }

  private Violation createViolation(KeyAccess earlier, KeyAccess later) {
    return new Violation(name, "the %s%n    follows the %s".formatted(later, earlier));
  }
}
