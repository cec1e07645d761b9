package dev.currant.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from the shards' generations whether rows that a job has confirmed may be lost. The
 * lists are compared as multisets, because slots can move between shards without any loss. From
 * feature level 3 on, a {@link LossHistory} covers the shards that a reshard has removed too.
 */
final class GenerationCheck {
  /** A reply to {@code GENERATION} whose second field, the number of losses, is 0. */
  private static final Pattern FIRST_GENERATION = Pattern.compile("[^-]+-0-[^-]+");

  private List<String> currentGenerations;

  /** Of the shards that have given up all their slots during the job. They can get slots again. */
  private final Set<String> formerGenerations;

  /** See {@link ClusterReader#fetchLastRemovalStep}. */
  private @Nullable Integer removalStep;

  /** Those of the job's first {@link LossHistory}, or null if it had none yet. */
  private @Nullable List<String> knownLosses;

  GenerationCheck(
      List<String> currentGenerations,
      List<String> formerGenerations,
      @Nullable Integer removalStep,
      @Nullable List<String> knownLosses) {
    this.knownLosses = knownLosses;
    this.removalStep = removalStep;
    this.currentGenerations = currentGenerations;
    this.formerGenerations = new TreeSet<>(formerGenerations);
  }

  /** Returns a check for the losses from now on. */
  static GenerationCheck fetchInitialCheck(ClusterReader cluster)
      throws IOException, InterruptedException {
    LossHistory history = cluster.fetchLossHistory();
    return history == null
        ? new GenerationCheck(
            cluster.fetchShardGenerations(), List.of(), cluster.fetchLastRemovalStep(), null)
        : new GenerationCheck(
            cluster.fetchShardGenerations(), List.of(), null, history.listLosses());
  }

  /**
   * Compares the cluster with the last call.
   *
   * @param trustsRemovedShards whether a removed shard that no history covers counts as intact
   * @throws IllegalStateException if a shard may have lost writes
   */
  void checkCluster(ClusterReader cluster, boolean trustsRemovedShards)
      throws IOException, InterruptedException {
    // In this order, the generations cover the time before the first history.
    LossHistory history = cluster.fetchLossHistory();
    List<String> generations = cluster.fetchShardGenerations();
    if (history != null && knownLosses != null) {
      List<String> newLosses = listNewLosses(history);
      if (!newLosses.isEmpty()) {
        throw createLossException(newLosses);
      }
      advanceTo(generations, /* trustsRemovedShards= */ true);
      return;
    }
    advanceTo(generations, trustsRemovedShards);
    advanceRemovalStep(cluster.fetchLastRemovalStep(), trustsRemovedShards);
    if (history != null) {
      knownLosses = history.listLosses();
    }
  }

  /** Returns whether a shard is known to have been erased or recovered by force. */
  boolean findsLoss(ClusterReader cluster) throws IOException, InterruptedException {
    LossHistory history = knownLosses == null ? null : cluster.fetchLossHistory();
    return (history != null && !listNewLosses(history).isEmpty())
        || showsLoss(cluster.fetchShardGenerations());
  }

  /** As {@link #findsLoss}, but also true for a removed shard that no history covers. */
  boolean mayHaveLoss(ClusterReader cluster) throws IOException, InterruptedException {
    return findsLoss(cluster)
        || (knownLosses == null
            && (!subtractGenerations(currentGenerations, cluster.fetchShardGenerations()).isEmpty()
                || showsRemoval(cluster.fetchLastRemovalStep())));
  }

  /** Returns whether a shard was erased or recovered by force before this check was created. */
  boolean hasEarlierLoss() {
    return knownLosses == null ? includesLoss(currentGenerations) : !knownLosses.isEmpty();
  }

  /** Returns whether one of those losses has a clock in this range of Unix nanoseconds. */
  boolean hasLossBetween(long startNanos, long endNanos) {
    return Stream.concat(
            currentGenerations.stream(),
            Objects.requireNonNullElse(knownLosses, List.<String>of()).stream())
        .mapToLong(text -> Long.parseLong(text.substring(text.lastIndexOf('-') + 1), 16))
        .anyMatch(clock -> clock >= startNanos && clock <= endNanos);
  }

  @Nullable List<String> getKnownLosses() {
    return knownLosses;
  }

  List<String> getCurrentGenerations() {
    return currentGenerations;
  }

  List<String> listFormerGenerations() {
    return List.copyOf(formerGenerations);
  }

  @Nullable Integer getRemovalStep() {
    return removalStep;
  }

  /**
   * Takes the next result of {@link ClusterReader#fetchLastRemovalStep}. A shard that was added and
   * removed between two lists is in neither.
   *
   * @throws IllegalStateException if a shard was removed, unless {@code trustsRemovedShards}
   */
  private void advanceRemovalStep(@Nullable Integer newStep, boolean trustsRemovedShards) {
    if (showsRemoval(newStep) && !trustsRemovedShards) {
      throw createRemovalException();
    }
    if (newStep != null) {
      removalStep = newStep;
    }
  }

  private boolean showsRemoval(@Nullable Integer newStep) {
    return newStep != null && removalStep != null && newStep > removalStep;
  }

  /**
   * Takes the next list.
   *
   * @param trustsRemovedShards whether a shard that a reshard has removed counts as intact
   * @throws IllegalStateException if a shard may have lost writes
   */
  void advanceTo(List<String> generations, boolean trustsRemovedShards) {
    List<String> ended = subtractGenerations(currentGenerations, generations);
    if (showsLoss(generations)) {
      throw createLossException(listUnknown(generations));
    }
    if (!ended.isEmpty() && !trustsRemovedShards) {
      throw createRemovalException();
    }
    formerGenerations.addAll(ended);
    currentGenerations = generations;
  }

  /** Returns whether a shard was erased or recovered by force since the last list. */
  private boolean showsLoss(List<String> generations) {
    List<String> started = listUnknown(generations);
    // An erased shard counts a loss. Only a cluster that was created anew has none, nor an old
    // shard.
    boolean areShardsAdded =
        subtractGenerations(currentGenerations, generations).size() < currentGenerations.size()
            && !includesLoss(started);
    return !started.isEmpty() && !areShardsAdded;
  }

  /** Returns whether one of these shards was ever erased or recovered by force. */
  static boolean includesLoss(List<String> generations) {
    return !generations.stream().allMatch(FIRST_GENERATION.asMatchPredicate());
  }

  /**
   * Returns whether the shard was created with data format 1 or 2. Those recorded a loss at the
   * first start, which only a {@link LossHistory} omits. An erasure draws another identity.
   */
  static boolean isFromEarlierFormat(String generation) {
    return generation.startsWith("0000000000000001-");
  }

  private List<String> listNewLosses(LossHistory history) {
    return subtractGenerations(history.listLosses(), Objects.requireNonNull(knownLosses));
  }

  private static IllegalStateException createLossException(List<String> generations) {
    return new IllegalStateException(
        "a shard was erased or recovered by force during this job (its new generation is %s), so rows that were confirmed may be lost. Pass %s"
            .formatted(String.join(" or ", generations), ImportJob.RESTART_REMEDY));
  }

  private static IllegalStateException createRemovalException() {
    return new IllegalStateException(
        "a reshard has removed shards since this job last checked them. If none of them was erased or recovered by force in that time, pass --trust-removed-shards to resume. Otherwise pass "
            + ImportJob.RESTART_REMEDY);
  }

  private List<String> listUnknown(List<String> generations) {
    List<String> started = subtractGenerations(generations, currentGenerations);
    started.removeAll(formerGenerations);
    if (knownLosses != null) {
      // A shard that gave up all its slots before the job can get slots again.
      knownLosses.forEach(loss -> started.remove(loss.substring(loss.indexOf(':') + 1)));
      if (generations.containsAll(currentGenerations)) {
        started.removeIf(GenerationCheck::isFromEarlierFormat);
      }
    }
    return started;
  }

  private static List<String> subtractGenerations(List<String> minuend, List<String> subtrahend) {
    List<String> difference = new ArrayList<>(minuend);
    subtrahend.forEach(difference::remove);
    return difference;
  }
}
