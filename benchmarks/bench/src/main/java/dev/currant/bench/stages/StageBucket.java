package dev.currant.bench.stages;

import java.util.LinkedHashMap;
import java.util.Map;

/** The sums over the reads with one {@link Key}. */
public record StageBucket(Key key, long readCount, Map<String, Long> microsByStage) {
  /**
   * What the reads of a bucket have in common.
   *
   * @param client {@code java} or {@code plain}
   * @param readClass empty for a node's reads
   * @param source the region of a load process, or the id of a node
   * @param boundMicros the upper bound of the reads' total time
   */
  public record Key(String client, String readClass, String source, long boundMicros) {}

  /** Returns this bucket plus {@code factor} times {@code other}. */
  StageBucket addBucket(StageBucket other, int factor) {
    Map<String, Long> sums = new LinkedHashMap<>(microsByStage);
    other.microsByStage.forEach((stage, micros) -> sums.merge(stage, factor * micros, Long::sum));
    return new StageBucket(key, readCount + factor * other.readCount, sums);
  }
}
