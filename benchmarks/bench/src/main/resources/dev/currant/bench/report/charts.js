// One method per chart of the page.

const PATHS = [
  {name: 'failed', field: 'failed_item_counts', color: COLORS.fault},
  {name: 'quorum', field: 'quorum_item_counts', color: '#5b4b9e'},
  {name: 'estimate', field: 'estimate_item_counts', color: '#e69f00'},
  {name: 'watermark', field: 'watermark_item_counts', color: '#9cc3dd'},
  {name: 'lease', field: 'lease_item_counts', color: '#8fcfae'},
];

class RunCharts {
  constructor({regions, window_size, result}) {
    this.regions = regions;
    this.windowSize = window_size;
    this.scenario = result.scenario;
    this.measurements = result.measurements;
    this.series = result.measurements.series;
    const intervalSeconds = this.series.interval_seconds;
    // The last, partial interval has too few requests for a percentile or a rate.
    const endSeconds = intervalSeconds * Math.max(1, Math.floor(this.measurements.measured_seconds / intervalSeconds));
    this.periods = [
      ...this.series.phases.map(phase => ({
        name: `traffic: ${phase.traffic_name}`, start: phase.start_seconds, end: phase.end_seconds, color: COLORS.traffic,
        isBackground: phase.start_seconds <= 0 && phase.end_seconds >= endSeconds,
      })),
      ...this.measurements.faults.map(fault => ({
        name: `fault: ${fault.description}`, start: fault.start_seconds, end: fault.end_seconds, color: COLORS.fault,
      })),
    ];
    this.plotter = new TimePlotter(endSeconds, intervalSeconds, this.periods.filter(period => !period.isBackground));
  }

  /** Draws the charts that the traffic and percentile controls do not change. */
  drawFixedCharts() {
    this.plotter.drawZoomSlider(getElement('zoom'));
    this.plotter.drawPeriods(getElement('phases'),
      this.periods.map(period => period.isBackground ? {...period, color: '#b8bfcc'} : period));
    this.drawStaleReads();
    this.drawGaps();
    drawConfidence(getElement('confidence'), this.measurements.history.calibration);
    drawCalibration(getElement('calibration'), this.measurements.history.calibration);
    getElement('path-keys').append(...[...PATHS].reverse().map(({name, color}) => {
      const key = createElement('span', 'key', name);
      key.style.setProperty('--color', color);
      return key;
    }));
    getElement('paths').append(...this.regions.map(() => createElement('div', 'chart')));
  }

  /** Draws the requests of `trafficName`, or of all traffic if it is null. */
  drawRequestCharts(trafficName, percentileField) {
    const selected = this.series.requests.filter(series => series.group.traffic_name === trafficName)
      .sort((first, second) => first.group.region_index - second.group.region_index);
    const reads = selected.filter(series => !series.group.is_write);
    const writes = selected.filter(series => series.group.is_write);
    this.drawLatency('read-latency', reads, percentileField, [0.1, 100], this.scenario.limits.READ_P99_MS);
    this.drawLatency('write-latency', writes, percentileField, [10, 100], this.scenario.limits.WRITE_P99_MS);
    this.regions.forEach((_, index) => this.drawPaths(index, reads.find(series => series.group.region_index === index)));
    this.drawThroughput(reads, writes);
  }

  drawLatency(id, requests, percentileField, range, limitMillis) {
    const lines = requests.map(series => ({
      ...this.describeRegion(series.group.region_index), times: this.centerTimes(series), values: series[percentileField],
    }));
    const bound = percentileField === 'p99_millis' && limitMillis !== undefined
      ? {name: `limit outside faults, ${formatNumber(limitMillis)} ms`, value: limitMillis}
      : undefined;
    this.plotter.drawLines(getElement(id), {lines, unit: 'ms', scale: LOG_SCALE, range, bound});
  }

  /** Shows counts if all windows have one budget, and otherwise shares of each window's own budget. */
  drawStaleReads() {
    const element = getElement('stale-reads');
    if (this.series.stale_windows.length === 0) {
      showEmptyChart(element, 'This run has no dynamic reads.');
      return;
    }
    const confidences = new Set(this.measurements.history.stale_series.map(series => series.confidence));
    confidences.delete(null);
    const hasOneBudget = confidences.size === 1;
    const [confidence] = confidences;
    const budget = hasOneBudget ? Number(((1 - confidence) * this.windowSize).toPrecision(6)) : 100;
    getElement('stale-caption').textContent =
      `The worst window of ${formatNumber(this.windowSize)} dynamic reads that ends at each time, over all traffic. ` +
      'Its budget is the sum of 1-p over its reads.';
    const lines = this.series.stale_windows.map(series => ({
      ...this.describeRegion(series.region_index),
      times: this.centerTimes(series),
      values: hasOneBudget ? series.worst_stale_counts : series.worst_budget_shares.map(share => 100 * share),
    })).sort((first, second) => first.name.localeCompare(second.name));
    this.plotter.drawLines(element, {
      lines, unit: hasOneBudget ? 'reads' : '% of budget', scale: SYMMETRIC_LOG_SCALE, range: [0, 2 * budget + 1],
      bound: {name: hasOneBudget ? `budget at p = ${confidence}: ${formatNumber(budget)}` : 'budget', value: budget},
    });
  }

  drawPaths(regionIndex, series) {
    const lines = series === undefined ? [] : PATHS.map(({name, field, color}, pathIndex) => ({
      name, color,
      times: this.centerTimes(series),
      values: series.item_counts.map((total, index) => 100 * series[field][index] / total),
      offsets: series.item_counts.map((total, index) =>
        PATHS.slice(0, pathIndex).reduce((sum, path) => sum + 100 * series[path.field][index] / total, 0)),
      // Each area reaches down to 0, behind those of the earlier paths.
      style: {areaStyle: {opacity: 1}, lineStyle: {width: 0}, z: 6 - pathIndex},
    }));
    this.plotter.drawLines(getElement('paths').children[regionIndex],
      {lines, unit: '%', title: `region ${this.regions[regionIndex]}, % of items`, scale: LINEAR_SCALE, range: [0, 100]});
  }

  drawGaps() {
    const lines = this.series.gaps.map((series, index) => ({
      name: series.node_id,
      color: REGION_COLORS[series.region_index],
      times: series.time_seconds,
      values: series.gap_millis,
      style: {lineStyle: {width: 1.4, type: index < this.regions.length ? 'solid' : 'dashed'}},
    }));
    this.plotter.drawLines(getElement('gaps'),
      {lines, unit: 'ms', scale: SYMMETRIC_LOG_SCALE, range: [-10, 100], maxStepSeconds: 3 * this.series.interval_seconds});
  }

  drawThroughput(reads, writes) {
    const sumRates = (requests, countItems) => {
      const rates = new Map();
      for (const series of requests) {
        this.centerTimes(series).forEach((seconds, index) =>
          rates.set(seconds, (rates.get(seconds) ?? 0) + countItems(series, index) / this.series.interval_seconds));
      }
      const times = [...rates.keys()].sort((first, second) => first - second);
      return {times, values: times.map(seconds => rates.get(seconds))};
    };
    const countFailed = (series, index) => series.failed_item_counts[index];
    const countSuccessful = (series, index) => series.item_counts[index] - countFailed(series, index);
    const lines = [
      {name: 'item reads', color: COLORS.total, ...sumRates(reads, countSuccessful)},
      {name: 'writes', color: '#e69f00', ...sumRates(writes, countSuccessful)},
      {name: 'failed', color: COLORS.fault, ...sumRates([...reads, ...writes], countFailed)},
    ];
    this.plotter.drawLines(getElement('throughput'), {lines, unit: 'per second', scale: LINEAR_SCALE, range: [0, 1]});
  }

  describeRegion(regionIndex) {
    return regionIndex === null
      ? {name: 'all regions', color: COLORS.total}
      : {name: `region ${this.regions[regionIndex]}`, color: REGION_COLORS[regionIndex]};
  }

  centerTimes(series) {
    return series.time_seconds.map(seconds => seconds + this.series.interval_seconds / 2);
  }
}

function drawConfidence(element, buckets) {
  if (buckets.length === 0) {
    showEmptyChart(element, 'No read of this run took the path estimate or fallback.');
    return;
  }
  const axis = {min: 0, max: 1, interval: 0.1, nameLocation: 'middle'};
  const totalCount = buckets.reduce((sum, bucket) => sum + bucket.read_count, 0);
  drawChart(element, {
    grid: {left: 66, right: 20, top: 40, bottom: 46},
    legend: {right: 0, top: 4},
    xAxis: createAxis({...axis, name: 'mean stated confidence', nameGap: 28}),
    yAxis: createAxis({...axis, name: 'observed share of current answers', nameGap: 50}),
    series: [
      {
        type: 'line', name: 'observed = stated', color: COLORS.fault, symbol: 'none',
        lineStyle: {type: 'dashed', width: 1}, data: [[0, 0], [1, 1]],
      },
      {
        type: 'scatter', name: 'observed; the area shows the share of reads', color: REGION_COLORS[0],
        data: buckets.map(bucket => ({
          value: [1 - bucket.mean_stated_risk, 1 - bucket.stale_count / bucket.read_count],
          symbolSize: Math.max(5, 36 * Math.sqrt(bucket.read_count / totalCount)),
        })),
      },
    ],
  });
}

/** Plots decimal logarithms. A share of 0 is drawn on the lower edge. */
function drawCalibration(element, buckets) {
  if (buckets.length === 0) {
    showEmptyChart(element, 'No read of this run took the path estimate.');
    return;
  }
  const positiveValues = buckets
    .flatMap(bucket => [bucket.mean_stated_risk, bucket.stale_share_high, bucket.stale_count / bucket.read_count])
    .filter(value => value > 0).map(Math.log10);
  const min = Math.max(-12, Math.floor(Math.min(...positiveValues)) - 1);
  const max = Math.min(0, Math.floor(Math.max(...positiveValues)) + 1);
  const createPoint = (bucket, share) =>
    [bucket.mean_stated_risk, share].map(value => Math.max(min, Math.log10(value)));
  const formatter = exponent => exponent === min ? '0' : formatNumber(10 ** exponent);
  const axis = {min, max, interval: 1, nameLocation: 'middle', axisLabel: {formatter, hideOverlap: true}};
  const color = REGION_COLORS[0];
  drawChart(element, {
    grid: {left: 66, right: 20, top: 40, bottom: 46},
    legend: {right: 0, top: 4, data: ['observed', '95% interval', 'observed = stated']},
    xAxis: createAxis({...axis, name: 'mean stated risk, 1 - confidence', nameGap: 28}),
    yAxis: createAxis({...axis, name: 'observed stale share', nameGap: 50}),
    series: [
      {
        type: 'line', name: 'observed = stated', color: COLORS.fault, symbol: 'none',
        lineStyle: {type: 'dashed', width: 1}, data: [[min, min], [max, max]],
      },
      ...buckets.map(bucket => ({
        type: 'line', name: '95% interval', color, symbol: 'rect', symbolSize: [10, 2], lineStyle: {width: 1.5},
        data: [createPoint(bucket, bucket.stale_share_low), createPoint(bucket, bucket.stale_share_high)],
      })),
      {
        type: 'scatter', name: 'observed', color, symbolSize: 9, itemStyle: {opacity: 1},
        data: buckets.map(bucket => createPoint(bucket, bucket.stale_count / bucket.read_count)),
      },
    ],
  });
}
