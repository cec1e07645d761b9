package dev.currant.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds out from the shards' generations whether rows that a job has confirmed may be lost. The
 * lists are compared as multisets, because slots can move between shards without any loss.
 */
final class GenerationCheck {
  /** A reply to {@code GENERATION} whose second field, the number of losses, is 0. */
  private static final Pattern FIRST_GENERATION = Pattern.compile("[^-]+-0-[^-]+");

  private GenerationCheck() {}

  /**
   * Throws {@link IllegalStateException} if a shard may have lost writes between the two lists.
   *
   * @param trustsRemovedShards whether a shard that a reshard has removed counts as intact
   */
  static void requireNoLoss(
      List<String> earlierGenerations, List<String> generations, boolean trustsRemovedShards) {
    List<String> ended = subtractGenerations(earlierGenerations, generations);
    List<String> started = subtractGenerations(generations, earlierGenerations);
    boolean areShardsAdded =
        ended.isEmpty() && started.stream().allMatch(FIRST_GENERATION.asMatchPredicate());
    if (!started.isEmpty() && !areShardsAdded) {
      throw new IllegalStateException(
          "a shard was erased or recovered by force during this job (its generation is now %s), so rows that were confirmed may be lost. Pass %s"
              .formatted(String.join(" or ", started), ImportJob.RESTART_REMEDY));
    }
    if (!ended.isEmpty() && !trustsRemovedShards) {
      throw new IllegalStateException(
          "a reshard has removed %d of the shards since the interrupted run. If none of them was erased or recovered by force in that time, pass --trust-removed-shards to resume. Otherwise pass %s"
              .formatted(ended.size(), ImportJob.RESTART_REMEDY));
    }
  }

  private static List<String> subtractGenerations(List<String> minuend, List<String> subtrahend) {
    List<String> difference = new ArrayList<>(minuend);
    subtrahend.forEach(difference::remove);
    return difference;
  }
}
