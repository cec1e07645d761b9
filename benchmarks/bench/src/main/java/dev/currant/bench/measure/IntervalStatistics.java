package dev.currant.bench.measure;

import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.Traffic;
import dev.currant.bench.series.RequestSeries;
import dev.currant.bench.series.TimeSeries;
import dev.currant.bench.series.TrafficPhase;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Groups requests by the interval of their actual send. Only intervals with requests in flight keep
 * histograms. The analyzer's thread owns it.
 */
public final class IntervalStatistics {
  private final List<Traffic> traffic;
  private final int regionCount;
  private final Timeline timeline;

  /** For each traffic entry, the intervals in which it sent a request. */
  private final List<BitSet> activeIntervals;

  /** The arrays are indexed by {@link #computeCounterIndex}. */
  private final Int2ObjectSortedMap<@Nullable RequestCounter[]> openIntervals =
      new Int2ObjectAVLTreeMap<>();

  private final Map<RequestSeries.Group, SortedMap<Integer, RequestSummary>> summaries =
      new LinkedHashMap<>();

  IntervalStatistics(Scenario scenario, Timeline timeline) {
    this.traffic = scenario.traffic();
    this.regionCount = scenario.cluster().listRegions().size();
    this.timeline = timeline;
    this.activeIntervals = traffic.stream().map(_ -> new BitSet()).toList();
  }

  /** Returns the series. Call it once all samples have been added. */
  public List<RequestSeries> buildSeries() {
    while (!openIntervals.isEmpty()) {
      closeFirstInterval();
    }
    return summaries.entrySet().stream()
        .map(entry -> RequestSummary.buildSeries(entry.getKey(), entry.getValue()))
        .toList();
  }

  public List<TrafficPhase> buildPhases() {
    List<TrafficPhase> phases = new ArrayList<>();
    for (int trafficIndex = 0; trafficIndex < traffic.size(); trafficIndex++) {
      BitSet intervals = activeIntervals.get(trafficIndex);
      int startIndex = intervals.nextSetBit(0);
      while (startIndex >= 0) {
        int endIndex = intervals.nextClearBit(startIndex);
        phases.add(
            new TrafficPhase(
                traffic.get(trafficIndex).name(),
                startIndex * TimeSeries.INTERVAL_SECONDS,
                endIndex * TimeSeries.INTERVAL_SECONDS));
        startIndex = intervals.nextSetBit(endIndex);
      }
    }
    return phases;
  }

  /** Adds a request that was sent after the warm-up. */
  void addSample(RequestSample sample) {
    int index = computeCounterIndex(sample.trafficIndex(), sample.regionIndex(), sample.isWrite());
    openCounter(computeIntervalIndex(sample.sentNanos()), index).addSample(sample);
  }

  /** Returns the intervals that have not been closed. */
  List<RequestCounts.Interval> exportCounts() {
    List<RequestCounts.Interval> counts = new ArrayList<>();
    for (var entry : openIntervals.int2ObjectEntrySet()) {
      for (int index = 0; index < entry.getValue().length; index++) {
        RequestCounter counter = entry.getValue()[index];
        if (counter != null) {
          counts.add(new RequestCounts.Interval(entry.getIntKey(), index, counter.exportCounts()));
        }
      }
    }
    return counts;
  }

  void addCounts(RequestCounts.Interval counts) {
    openCounter(counts.intervalIndex(), counts.counterIndex())
        .addCounter(RequestCounter.importCounts(counts.counter()));
  }

  /** Frees histograms. Every request sent before {@code horizonNanos} must have been added. */
  void closeIntervalsBefore(long horizonNanos) {
    while (!openIntervals.isEmpty()
        && openIntervals.firstIntKey() < computeIntervalIndex(horizonNanos)) {
      closeFirstInterval();
    }
  }

  private RequestCounter openCounter(int intervalIndex, int counterIndex) {
    @Nullable RequestCounter[] counters = openIntervals.get(intervalIndex);
    if (counters == null) {
      counters = new RequestCounter[computeCounterIndex(traffic.size(), 0, false)];
      openIntervals.put(intervalIndex, counters);
    }
    RequestCounter counter = counters[counterIndex];
    if (counter == null) {
      counter = new RequestCounter();
      counters[counterIndex] = counter;
      activeIntervals.get(counterIndex / 2 / regionCount).set(intervalIndex);
    }
    return counter;
  }

  private void closeFirstInterval() {
    int intervalIndex = openIntervals.firstIntKey();
    @Nullable RequestCounter[] counters = openIntervals.remove(intervalIndex);
    Map<RequestSeries.Group, RequestCounter> merged = new LinkedHashMap<>();
    for (int index = 0; index < counters.length; index++) {
      RequestCounter counter = counters[index];
      if (counter == null) {
        continue;
      }
      String name = traffic.get(index / 2 / regionCount).name();
      boolean isWrite = index % 2 == 1;
      int regionIndex = index / 2 % regionCount;
      for (RequestSeries.Group group :
          List.of(
              new RequestSeries.Group(null, isWrite, regionIndex),
              new RequestSeries.Group(name, isWrite, regionIndex))) {
        merged.computeIfAbsent(group, _ -> new RequestCounter()).addCounter(counter);
      }
    }
    merged.forEach(
        (group, counter) ->
            summaries
                .computeIfAbsent(group, _ -> new TreeMap<>())
                .put(intervalIndex, counter.buildSummary()));
  }

  private int computeCounterIndex(int trafficIndex, int regionIndex, boolean isWrite) {
    return (trafficIndex * regionCount + regionIndex) * 2 + (isWrite ? 1 : 0);
  }

  private int computeIntervalIndex(long timeNanos) {
    return (int) (timeline.convertToSeconds(timeNanos) / TimeSeries.INTERVAL_SECONDS);
  }
}
