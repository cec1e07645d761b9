package dev.currant.bench.measure;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Groups the requests, with those of the warm-up apart. The analyzer's thread owns it. */
public final class RequestStatistics {
  private static final Comparator<RequestGroup> GROUP_ORDER =
      Comparator.comparing(RequestGroup::condition)
          .thenComparing(RequestGroup::isWrite)
          .thenComparing(RequestGroup::trafficName)
          .thenComparingInt(RequestGroup::regionIndex)
          .thenComparingInt(RequestGroup::windowIndex);

  private final Scenario scenario;
  private final Timeline timeline;
  private final List<FaultPeriod> faultPeriods;
  private final ConditionClassifier classifier;
  private final long[] nearestRttNanos;
  private final IntervalStatistics intervals;
  private final Map<RequestGroup, RequestCounter> counters = new HashMap<>();
  private final Map<ReadKind.Group, RequestCounter> kindCounters = new HashMap<>();
  private final Histogram sendDelayMicros = new Histogram(2);
  private final List<FaultPeriod> overlappingPeriods = new ArrayList<>();
  private final AtomicLong completedItemCount = new AtomicLong();
  private final AtomicLong failedItemCount = new AtomicLong();

  /** Creates statistics that read {@code faultPeriods} while another thread appends to it. */
  public RequestStatistics(Scenario scenario, Timeline timeline, List<FaultPeriod> faultPeriods) {
    this.scenario = scenario;
    this.timeline = timeline;
    this.faultPeriods = faultPeriods;
    this.intervals = new IntervalStatistics(scenario, timeline);
    int regionCount = scenario.cluster().listRegions().size();
    this.classifier =
        new ConditionClassifier(
            scenario.cluster().listVotingRegions().size(), scenario.getWriteQuorum());
    this.nearestRttNanos =
        IntStream.range(0, regionCount)
            .mapToLong(index -> (long) (scenario.findNearestRttMillis(index) * 1e6))
            .toArray();
  }

  /** Returns a line about the requests so far, warm-up included. Any thread may call it. */
  public String describeProgress() {
    return String.format(
        Locale.ROOT,
        "%,d reads and writes, %,d failed",
        completedItemCount.get(),
        failedItemCount.get());
  }

  public IntervalStatistics getIntervals() {
    return intervals;
  }

  public List<RequestRow> buildRows() {
    return counters.entrySet().stream()
        .map(entry -> new RequestRow(entry.getKey(), entry.getValue().buildSummary()))
        .sorted(Comparator.comparing(RequestRow::group, GROUP_ORDER))
        .toList();
  }

  public List<ReadKind.Row> buildKindRows() {
    Comparator<ReadKind.Group> order =
        Comparator.comparing((ReadKind.Group group) -> group.requests().condition())
            .thenComparing(group -> group.requests().trafficName())
            .thenComparing(ReadKind.Group::kind)
            .thenComparing(ReadKind.Group::requests, GROUP_ORDER);
    return kindCounters.entrySet().stream()
        .map(entry -> new ReadKind.Row(entry.getKey(), entry.getValue().buildSummary()))
        .sorted(Comparator.comparing(ReadKind.Row::group, order))
        .toList();
  }

  /** Returns a region's reads of all traffic entries and conditions. */
  public RequestSummary summarizeReads(int regionIndex) {
    RequestCounter total = new RequestCounter();
    counters.forEach(
        (group, counter) -> {
          if (!group.isWrite()
              && group.regionIndex() == regionIndex
              && group.windowIndex() == RequestGroup.WHOLE_RUN) {
            total.addCounter(counter);
          }
        });
    return total.buildSummary();
  }

  /** Returns what {@link #addCounts} needs in another process. No interval may have been closed. */
  public RequestCounts exportCounts() {
    return new RequestCounts(
        counters.entrySet().stream()
            .map(entry -> new RequestCounts.Row(entry.getKey(), entry.getValue().exportCounts()))
            .toList(),
        kindCounters.entrySet().stream()
            .map(
                entry -> new RequestCounts.KindRow(entry.getKey(), entry.getValue().exportCounts()))
            .toList(),
        intervals.exportCounts(),
        RequestCounts.encodeHistogram(sendDelayMicros));
  }

  /** Adds another process's requests in the same scenario. */
  public void addCounts(RequestCounts counts) {
    for (RequestCounts.Row row : counts.rows()) {
      counters
          .computeIfAbsent(row.group(), _ -> new RequestCounter())
          .addCounter(RequestCounter.importCounts(row.counter()));
    }
    for (RequestCounts.KindRow row : counts.kindRows()) {
      openKindCounter(row.group()).addCounter(RequestCounter.importCounts(row.counter()));
    }
    counts.intervals().forEach(intervals::addCounts);
    sendDelayMicros.add(RequestCounts.decodeHistogram(counts.sendDelayMicros()));
  }

  /** Returns the p99 of the generator's own delay between the scheduled and the actual send. */
  public double computeSendDelayP99Millis() {
    return sendDelayMicros.getValueAtPercentile(99) / 1000.0;
  }

  void addSamples(LongArrayList words) {
    // Periods that ended minutes ago matter to no request, and a soak has hundreds of them.
    long cutoffNanos = System.nanoTime() - Duration.ofMinutes(2).toNanos();
    List<FaultPeriod> recentPeriods =
        faultPeriods.stream().filter(period -> period.endNanos > cutoffNanos).toList();
    for (int offset = 0;
        offset < words.size();
        offset += RequestSample.countPackedWords(words, offset)) {
      RequestSample sample = RequestSample.unpackSample(words, offset);
      completedItemCount.addAndGet(sample.itemCount());
      failedItemCount.addAndGet(sample.failedItemCount());
      if (sample.scheduledNanos() >= timeline.originNanos()) {
        addSample(sample, recentPeriods);
        intervals.addSample(sample);
      } else {
        String name = scenario.traffic().get(sample.trafficIndex()).name();
        var group =
            new RequestGroup(
                name,
                sample.isWrite(),
                sample.regionIndex(),
                Condition.NO_FAULT,
                RequestGroup.WARM_UP);
        counters.computeIfAbsent(group, _ -> new RequestCounter()).addSample(sample);
      }
    }
  }

  private void addSample(RequestSample sample, List<FaultPeriod> periods) {
    overlappingPeriods.clear();
    for (FaultPeriod period : periods) {
      if (period.overlapsRequest(sample)) {
        overlappingPeriods.add(period);
      }
      if (sample.receivedNanos() < period.localReplyNanos
          && isLocalReplyAfterUndo(sample, period)) {
        period.localReplyNanos = sample.receivedNanos();
      }
    }
    Condition condition = classifySample(sample);
    String name = scenario.traffic().get(sample.trafficIndex()).name();
    int windowIndex =
        (int) (timeline.convertToSeconds(sample.scheduledNanos()) / RequestGroup.WINDOW_SECONDS);
    for (int index : new int[] {RequestGroup.WHOLE_RUN, windowIndex}) {
      var group = new RequestGroup(name, sample.isWrite(), sample.regionIndex(), condition, index);
      counters.computeIfAbsent(group, _ -> new RequestCounter()).addSample(sample);
      if (index == RequestGroup.WHOLE_RUN && !sample.isWrite()) {
        addReadByKind(sample, group);
      }
    }
    sendDelayMicros.recordValue((sample.sentNanos() - sample.scheduledNanos()) / 1000);
  }

  private Condition classifySample(RequestSample sample) {
    return overlappingPeriods.size() == 1
            && !sample.isWrite()
            && scenario.traffic().get(sample.trafficIndex()).client() != ClientMode.JAVA
            && overlappingPeriods
                .getFirst()
                .isFaultOfTarget(scenario.stockRouting(), sample.regionIndex(), sample.shards())
        ? Condition.FAULTY_TARGET
        : classifier.classifyRequest(sample.regionIndex(), sample.shards(), overlappingPeriods);
  }

  private void addReadByKind(RequestSample read, RequestGroup group) {
    ReadKind kind = read.itemCount() == 1 ? ReadKind.SINGLE : ReadKind.PAGE;
    openKindCounter(new ReadKind.Group(kind, group)).addSample(read);
    if (kind == ReadKind.SINGLE
        && read.leaseItemCount() == 0
        && scenario.nearCacheMegabytes() > 0) {
      openKindCounter(new ReadKind.Group(ReadKind.CACHE_MISS, group)).addSample(read);
    }
  }

  private RequestCounter openKindCounter(ReadKind.Group group) {
    return kindCounters.computeIfAbsent(group, _ -> new RequestCounter());
  }

  private boolean isLocalReplyAfterUndo(RequestSample sample, FaultPeriod period) {
    return sample.scheduledNanos() > period.undoNanos
        && !sample.isWrite()
        && sample.failedItemCount() == 0
        && sample.computeLatencyNanos() < nearestRttNanos[sample.regionIndex()]
        && period.isFaultOfNode(sample.regionIndex(), sample.shards());
  }
}
