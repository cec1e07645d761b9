// Fills the page from its embedded result.

function describeSetup({result: {scenario}, seed}) {
  const {cluster} = scenario;
  const settings = Object.entries(cluster.settings).map(([name, value]) => `${name}=${value}`);
  return [
    `shards: ${cluster.shard_count}`,
    `round trips: ${cluster.links.map(link => link.rtt_ms).join(', ')} ms`,
    `loss: ${cluster.links[0].loss_percent}%`,
    `keys: ${formatNumber(scenario.catalog.key_count)}`,
    settings.length > 0 ? settings.join(', ') : 'default settings',
    `seed: ${seed}`,
  ].join(' · ');
}

function showFigures({requests, history, measured_seconds}) {
  const totals = requests.filter(row => row.group.window_index === -1);
  const computeRate = isWrite => totals.filter(row => row.group.is_write === isWrite)
    .reduce((sum, row) => sum + row.summary.item_count - row.summary.failed_item_count, 0) / measured_seconds;
  const readP99s = totals.filter(row => !row.group.is_write && row.group.condition === 'NO_FAULT')
    .map(row => Number(row.summary.p99_millis));
  const budgetShares = history.stale_series.filter(series => !series.is_sale_keys_only)
    .map(series => series.worst_budget_share);
  const worstP99 = readP99s.length > 0 ? Math.max(...readP99s) : NaN;
  const figures = [
    [worstP99 === Infinity ? 'failed' : `${formatNumber(worstP99)} ms`, 'worst read p99 outside faults'],
    [`${formatNumber(100 * Math.max(0, ...budgetShares))}%`, 'of the stale budget, worst window'],
    [formatNumber(computeRate(false)), 'item reads per second'],
    [formatNumber(computeRate(true)), 'writes per second'],
  ];
  getElement('figures').append(...figures.map(([value, label]) =>
    createElement('div', 'figure', createElement('b', '', value), createElement('span', '', label))));
}

function showVerdicts({result, promise_descriptions}) {
  const {verdicts} = result.measurements.history;
  appendTable('promises', 3, ['verdict', 'check', 'promise', 'checked', 'violations'], verdicts.map(verdict => ({
    isPassed: verdict.violation_count === 0,
    cells: [verdict.violation_count === 0 ? 'kept' : 'BROKEN', verdict.promise.toLowerCase(),
      promise_descriptions[verdict.promise], verdict.checked_count, verdict.violation_count],
  })));
  getElement('promises').append(
    ...verdicts.flatMap(verdict => verdict.examples).map(example => createElement('p', '', example)));
  appendTable('limits', 3, ['verdict', 'limit', 'worst case', 'measured', 'bound'], result.limits.map(limit => ({
    isPassed: limit.is_met,
    cells: [limit.is_met ? 'met' : 'MISSED', limit.name, limit.subject, limit.measured, limit.limit],
  })));
}

function showDetails({history, faults, error_counts}) {
  if (history.calibration.length > 0) {
    appendTable('calibration-table', 1, ['confidence from', 'reads', 'stale', 'stated risk', 'share, low', 'high'],
      history.calibration.map(bucket => ({
        cells: [bucket.min_confidence, bucket.read_count, bucket.stale_count, bucket.mean_stated_risk,
          bucket.stale_share_low, bucket.stale_share_high],
      })));
  }
  appendTable('faults', 1, ['fault', 'start, s', 'undone, s', 'ended, s', 'serving after, s', 'local reads after, s'],
    faults.map(fault => ({
      cells: [fault.description, fault.start_seconds, fault.undo_seconds, fault.end_seconds,
        fault.serving_after_seconds, fault.local_reply_after_seconds],
    })));
  appendTable('errors', 1, ['message', 'items'],
    Object.entries(error_counts).sort((first, second) => second[1] - first[1]).map(cells => ({cells})));
}

function showCharts(data) {
  const charts = new RunCharts(data);
  const trafficNames = [...new Set([null, ...charts.series.requests.map(series => series.group.traffic_name)])];
  const trafficControl = getElement('traffic');
  const percentileControl = getElement('percentile');
  trafficControl.append(...trafficNames.map(name => createElement('option', '', name ?? 'all traffic')));
  const drawSelection = () =>
    charts.drawRequestCharts(trafficNames[trafficControl.selectedIndex], percentileControl.value);
  trafficControl.addEventListener('change', drawSelection);
  percentileControl.addEventListener('change', drawSelection);
  charts.drawFixedCharts();
  drawSelection();
  const observer = new ResizeObserver(entries =>
    entries.forEach(entry => echarts.getInstanceByDom(entry.target)?.resize()));
  document.querySelectorAll('.chart, #zoom').forEach(element => observer.observe(element));
}

function showPage(data) {
  const {title, result} = data;
  document.title = `${title} · Currant benchmark`;
  getElement('title').textContent = title;
  getElement('outcome').textContent = result.is_passed ? 'PASSED' : 'FAILED';
  getElement('outcome').classList.toggle('passed', result.is_passed);
  getElement('setup').textContent = describeSetup(data);
  showFigures(result.measurements);
  showVerdicts(data);
  showDetails(result.measurements);
  showCharts(data);
}

showPage(JSON.parse(getElement('data').textContent));
