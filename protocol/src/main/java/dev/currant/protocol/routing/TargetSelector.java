package dev.currant.protocol.routing;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the healthy copies of one shard: a ready one above a degraded one, then a local one first,
 * then the nearest. Owned by one thread.
 */
public final class TargetSelector<T extends Target> {
  /** The voter, if there is one, comes first. */
  private List<T> localCopies = List.of();

  /** The local copies, and then the others. */
  private List<T> targets = List.of();

  private @Nullable T localVoter;
  private int localMask;

  /** The index in {@link #getLocalCopies} of the copy that gets the reads while it is ready. */
  public int preferredIndex;

  /** Replaces the copies. Their order breaks ties. */
  public void setTargets(List<T> newTargets) {
    targets =
        newTargets.stream()
            .sorted(
                Comparator.comparing((T target) -> !target.isLocal())
                    .thenComparing(target -> !target.isVoter()))
            .toList();
    localCopies = targets.stream().filter(Target::isLocal).toList();
    localVoter = localCopies.stream().filter(Target::isVoter).findFirst().orElse(null);
    localMask =
        localCopies.stream()
            .mapToInt(Target::getAttemptBit)
            .reduce(0, (left, right) -> left | right);
    preferredIndex = 0;
  }

  int getLocalMask() {
    return localMask;
  }

  int findSlowWriterMask() {
    int mask = 0;
    for (int index = 0; index < targets.size(); index++) {
      mask |= targets.get(index).hasSlowWrites() ? targets.get(index).getAttemptBit() : 0;
    }
    return mask;
  }

  public List<T> getTargets() {
    return targets;
  }

  public List<T> getLocalCopies() {
    return localCopies;
  }

  public @Nullable T getLocalVoter() {
    return localVoter;
  }

  /** Returns the preferred one of the ready local copies that are not in {@code excludedMask}. */
  public @Nullable T selectLocalCopy(int excludedMask) {
    for (int offset = 0; offset < localCopies.size(); offset++) {
      T copy = localCopies.get((preferredIndex + offset) % localCopies.size());
      if (copy.isReady() && (excludedMask & copy.getAttemptBit()) == 0) {
        return copy;
      }
    }
    return null;
  }

  /** As {@link #selectTarget}, among the local copies. Unless one is ready, the voter is first. */
  public @Nullable T selectHealthyLocalCopy(boolean allowsReadReplica, int excludedMask) {
    return selectTarget(allowsReadReplica, excludedMask | ~localMask);
  }

  /** Returns the best healthy copy that is not in {@code excludedMask}, or null. */
  public @Nullable T selectTarget(boolean allowsReadReplica, int excludedMask) {
    T best = allowsReadReplica ? selectLocalCopy(excludedMask) : null;
    for (int index = 0;
        index < targets.size() && !(best != null && best.isReady() && best.isLocal());
        index++) {
      T target = targets.get(index);
      if (target.isHealthy()
          && (allowsReadReplica || target.isVoter())
          && (excludedMask & target.getAttemptBit()) == 0
          && (best == null || isBetter(target, best))) {
        best = target;
      }
    }
    return best;
  }

  /** As the other overload, but any other ready copy ranks above those in {@code avoidedMask}. */
  @Nullable T selectTarget(boolean allowsReadReplica, int excludedMask, int avoidedMask) {
    T best = avoidedMask == 0 ? null : selectTarget(allowsReadReplica, excludedMask | avoidedMask);
    return best != null && best.isReady() ? best : selectTarget(allowsReadReplica, excludedMask);
  }

  /** {@code earlier} precedes {@code target} in {@link #targets}. */
  private static boolean isBetter(Target target, Target earlier) {
    if (target.isReady() != earlier.isReady()) {
      return target.isReady();
    }
    return !earlier.isLocal() && target.getRoundTripNanos() < earlier.getRoundTripNanos();
  }
}
