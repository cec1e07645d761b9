package dev.currant.bench.stages;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The mean time in each stage of some of a client's reads.
 *
 * @param range which of all reads of {@code client}, by their total time
 * @param group {@link #ALL_GROUPS}, or the class or source to which the row is limited
 * @param share of the reads in {@code range}
 */
public record StageRow(
    String client,
    String range,
    String group,
    double share,
    long readCount,
    double totalMillis,
    Map<String, Double> millisByStage) {
  public static final String ALL_GROUPS = "all";

  private static final List<String> STAGE_PREFIXES =
      Stream.concat(
              Stream.of(Stage.values()).map(Stage::getLabel),
              Stream.of("socket", "input", "gate", "order", "send"))
          .toList();

  /** The order in which a read passes the stages. A node has one gate stage per cause. */
  public static final Comparator<String> STAGE_ORDER =
      Comparator.<String>comparingInt(
              stage -> STAGE_PREFIXES.indexOf(stage.replaceFirst("^gate_.*", "gate")))
          .thenComparing(Comparator.naturalOrder());

  private record Range(String label, double fromQuantile, double toQuantile) {}

  private static final Range SLOWEST = new Range("slowest 1%", 0.99, 1);
  private static final List<Range> RANGES = List.of(new Range("p40-p60", 0.4, 0.6), SLOWEST);

  /** Returns each range's rows. Of a bucket at a range's end, a proportional part is counted. */
  public static List<StageRow> summarizeBuckets(List<StageBucket> allBuckets) {
    List<StageRow> rows = new ArrayList<>();
    groupBuckets(allBuckets, StageBucket.Key::client)
        .forEach(
            (client, buckets) -> {
              for (Range range : RANGES) {
                Map<String, List<StageBucket>> groups = new LinkedHashMap<>();
                groups.put(ALL_GROUPS, buckets);
                groups.putAll(groupBuckets(buckets, StageBucket.Key::readClass));
                groups.remove("");
                if (range.equals(SLOWEST)) {
                  groups.putAll(groupBuckets(buckets, StageBucket.Key::source));
                }
                Map<Long, Double> fractions = computeFractions(buckets, range);
                double rangeCount = countReads(buckets, fractions);
                groups.forEach(
                    (group, members) -> {
                      if (countReads(members, fractions) > 0) {
                        rows.add(createRow(client, range, group, members, fractions, rangeCount));
                      }
                    });
              }
            });
    return rows;
  }

  private static StageRow createRow(
      String client,
      Range range,
      String group,
      List<StageBucket> buckets,
      Map<Long, Double> fractions,
      double rangeCount) {
    double readCount = countReads(buckets, fractions);
    Map<String, Double> millisByStage = new TreeMap<>(STAGE_ORDER);
    for (StageBucket bucket : buckets) {
      double factor = fractions.getOrDefault(bucket.key().boundMicros(), 0.0) / readCount / 1000;
      bucket
          .microsByStage()
          .forEach((stage, micros) -> millisByStage.merge(stage, micros * factor, Double::sum));
    }
    return new StageRow(
        client,
        range.label,
        group,
        readCount / rangeCount,
        Math.round(readCount),
        millisByStage.values().stream().mapToDouble(Double::doubleValue).sum(),
        millisByStage);
  }

  /** Returns, by a bucket's bound, the fraction of its reads that lie in {@code range}. */
  private static Map<Long, Double> computeFractions(List<StageBucket> buckets, Range range) {
    Map<Long, Long> countsByBound = new TreeMap<>();
    buckets.forEach(
        bucket -> countsByBound.merge(bucket.key().boundMicros(), bucket.readCount(), Long::sum));
    long totalCount = buckets.stream().mapToLong(StageBucket::readCount).sum();
    Map<Long, Double> fractions = new TreeMap<>();
    double lowerCount = 0;
    for (Map.Entry<Long, Long> entry : countsByBound.entrySet()) {
      double overlapCount =
          Math.min(lowerCount + entry.getValue(), range.toQuantile * totalCount)
              - Math.max(lowerCount, range.fromQuantile * totalCount);
      if (overlapCount > 0) {
        fractions.put(entry.getKey(), overlapCount / entry.getValue());
      }
      lowerCount += entry.getValue();
    }
    return fractions;
  }

  private static double countReads(List<StageBucket> buckets, Map<Long, Double> fractions) {
    return buckets.stream()
        .mapToDouble(
            bucket -> bucket.readCount() * fractions.getOrDefault(bucket.key().boundMicros(), 0.0))
        .sum();
  }

  private static Map<String, List<StageBucket>> groupBuckets(
      List<StageBucket> buckets, Function<StageBucket.Key, String> classifier) {
    return buckets.stream()
        .collect(
            Collectors.groupingBy(
                bucket -> classifier.apply(bucket.key()), TreeMap::new, Collectors.toList()));
  }
}
