package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import java.io.IOException;
import java.util.List;

/**
 * Stops a run that finds no record if every copy of a record may have been lost. The cluster then
 * cannot tell it from the rerun of an interrupted job. See
 * journal/bug-2047-import-starts-over-after-erasure.md.
 */
public final class LostJobCheck {
  private final CurrantClient client;
  private final ClusterReader cluster;
  private final JobStore store;

  public LostJobCheck(CurrantClient client, TransferRuntime runtime, String userName) {
    this.client = client;
    this.cluster = new ClusterReader(client, runtime);
    this.store = new JobStore(client, runtime, userName);
  }

  /**
   * Throws {@link IllegalStateException} if {@code job} may replace one whose record was lost, and
   * the cluster has a key that it could overwrite.
   */
  public void checkJob(ImportJob job) throws IOException, InterruptedException {
    if (!job.assumesFirstRun()) {
      return;
    }
    List<List<String>> lossesByCopy = fetchLossesByCopy();
    if (lossesByCopy.stream().anyMatch(List::isEmpty)) {
      return;
    }
    List<String> ignoredLosses = store.readIgnoredLosses();
    if (lossesByCopy.stream().noneMatch(ignoredLosses::containsAll)
        && !Backups.isClusterEmpty(client)) {
      throw new IllegalStateException(
          "an erasure, a forced recovery, or the loss of a disk while another voter rebooted may have removed the record of an interrupted run of this input; no row was sent. For this input alone, pass %s. If no input that was interrupted before that loss is left to run, pass --ignore-lost-jobs once"
              .formatted(ImportJob.RESTART_REMEDY));
    }
  }

  /** Makes {@link #checkJob} disregard the losses so far, on every machine. */
  public void ignoreLosses() throws IOException, InterruptedException {
    List<String> losses = fetchLossesByCopy().stream().flatMap(List::stream).distinct().toList();
    if (!losses.isEmpty()) {
      store.writeIgnoredLosses(losses);
    }
  }

  /**
   * Returns the generations that a loss began, for each slot with a copy of the records. Below
   * feature level 3, it returns only those of the first shard, from which a later one may have got
   * its copies.
   */
  private List<List<String>> fetchLossesByCopy() throws IOException, InterruptedException {
    LossHistory history = cluster.fetchLossHistory();
    if (history != null) {
      return JobStore.INDEX_SLOTS.stream().map(history::listGenerations).toList();
    }
    return cluster.fetchShardGenerations().stream()
        .limit(1)
        .map(
            generation ->
                GenerationCheck.includesLoss(List.of(generation))
                        && !GenerationCheck.isFromEarlierFormat(generation)
                    ? List.of(generation)
                    : List.<String>of())
        .toList();
  }
}
