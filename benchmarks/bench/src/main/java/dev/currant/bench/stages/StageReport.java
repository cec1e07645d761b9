package dev.currant.bench.stages;

import java.util.List;

/** Where reads spent their time. The nodes sample by themselves, and count each command. */
public record StageReport(List<StageRow> clients, List<StageRow> nodes) {
  public static final StageReport EMPTY = new StageReport(List.of(), List.of());

  public static StageReport summarizeBuckets(
      List<StageBucket> clientBuckets, List<StageBucket> nodeBuckets) {
    return new StageReport(
        StageRow.summarizeBuckets(clientBuckets), StageRow.summarizeBuckets(nodeBuckets));
  }
}
