// The ECharts options that the charts share.

const REGION_COLORS = ['#0072b2', '#009e73', '#a3238e', '#d55e00', '#56b4e9'];
const COLORS = {text: '#5b6577', grid: '#eceef2', traffic: '#f0b000', fault: '#c62828', total: '#1d2433'};
const TIME_GROUP = 'time';

// A scale maps values to axis coordinates and back. Each unit of a logarithmic one is a decade.
const LINEAR_SCALE = {transform: value => value, invert: value => value};
const LOG_SCALE = {
  isLogarithmic: true,
  transform: value => Math.log10(Math.max(value, 0.001)),
  invert: coordinate => 10 ** coordinate,
};
/** Linear from -1 to 1, so that it can show 0 and negative values. */
const SYMMETRIC_LOG_SCALE = {
  isLogarithmic: true,
  transform: value => Math.abs(value) <= 1 ? value : Math.sign(value) * (1 + Math.log10(Math.abs(value))),
  invert: coordinate => Math.abs(coordinate) <= 1
    ? coordinate
    : Math.sign(coordinate) * 10 ** (Math.abs(coordinate) - 1),
};

function createAxis(options) {
  return {
    type: 'value',
    axisLine: {show: false},
    axisTick: {show: false},
    splitLine: {lineStyle: {color: COLORS.grid}},
    nameTextStyle: {color: COLORS.text},
    ...options,
    axisLabel: {color: COLORS.text, formatter: formatNumber, ...options.axisLabel},
  };
}

function drawChart(element, options) {
  const chart = echarts.getInstanceByDom(element) ?? echarts.init(element, null, {renderer: 'svg'});
  chart.setOption({animation: false, textStyle: {fontFamily: 'system-ui, sans-serif'}, ...options}, true);
  return chart;
}

function showEmptyChart(element, message) {
  echarts.dispose(element);
  element.classList.add('empty');
  element.replaceChildren(createElement('p', '', message));
}

/** Draws the charts over time, with one time axis, one zoom and the same marked periods. */
class TimePlotter {
  /** Each period is `{start, end, color}`, in seconds. */
  constructor(endSeconds, intervalSeconds, periods) {
    this.endSeconds = endSeconds;
    this.intervalSeconds = intervalSeconds;
    this.periods = periods;
    this.zoom = {start: 0, end: 100};
    echarts.connect(TIME_GROUP);
  }

  drawZoomSlider(element) {
    const slider = {
      type: 'slider', left: 40, right: 40, top: 6, height: 18, showDataShadow: false, brushSelect: false,
      labelFormatter: seconds => `${formatNumber(seconds)} s`,
    };
    const chart = this.drawOverTime(element, {xAxis: {show: false}, yAxis: {show: false}, slider, series: []});
    chart.on('datazoom', ({start, end}) => { this.zoom = {start, end}; });
  }

  /** Draws one row per name. Each period is `{name, start, end, color}`. */
  drawPeriods(element, periods) {
    const names = [...new Set(periods.map(period => period.name))];
    element.style.height = `${40 + 32 * names.length}px`;
    const series = periods.map(({name, start, end, color}) => ({
      type: 'line', symbol: 'none', silent: true, lineStyle: {width: 8, color},
      data: [start, Math.min(end, this.endSeconds)].map(seconds => [seconds, names.indexOf(name)]),
    }));
    const axisLabel = {inside: true, verticalAlign: 'bottom', padding: [0, 0, 7, 0], margin: 0, formatter: String};
    const yAxis = createAxis({type: 'category', data: names, inverse: true, splitLine: {show: false}, axisLabel});
    this.drawOverTime(element, {top: 14, yAxis, series});
  }

  /**
   * Draws `lines`, each `{name, color, times, values, offsets, style}`; the optional `offsets` stack
   * a line on others. `bound` is an optional `{name, value}`. The axis covers at least `range`.
   */
  drawLines(element, {lines, unit, scale, range, bound, title, maxStepSeconds = 1.5 * this.intervalSeconds}) {
    const lineSeries = lines.map(line => this.createLineSeries(line, scale, maxStepSeconds));
    const coordinates = [...range, ...(bound ? [bound.value] : [])].map(scale.transform)
      .concat(lineSeries.flatMap(series => series.data.map(point => point.value[1]).filter(Number.isFinite)));
    const top = Math.ceil(coordinates.reduce((first, second) => Math.max(first, second)));
    const bottom = Math.floor(coordinates.reduce((first, second) => Math.min(first, second)));
    const yAxis = createAxis({
      name: title ?? unit,
      nameTextStyle: {color: COLORS.text, align: 'left', padding: [0, 0, 0, -56]},
      axisLabel: {formatter: coordinate => formatNumber(scale.invert(coordinate))},
      ...(scale.isLogarithmic ? {min: bottom, max: top, interval: 1} : {min: 0}),
      ...(unit === '%' && !scale.isLogarithmic ? {max: 100} : {}),
    });
    const missingSeries = lines.map(line => ({
      type: 'scatter', name: line.name, color: line.color, symbol: 'triangle', symbolSize: 8, clip: true,
      data: line.times.filter((_, index) => !Number.isFinite(Number(line.values[index])))
        .map(seconds => ({value: [seconds, top], text: 'failed or missing'})),
    }));
    this.drawOverTime(element, {
      yAxis,
      legend: {show: title === undefined, type: 'scroll', right: 0, top: 4, width: '78%', icon: 'roundRect', itemWidth: 12, itemHeight: 6},
      tooltip: {trigger: 'axis', confine: true, formatter: points => createTooltip(points, unit)},
      series: [...lineSeries, ...missingSeries, this.createMarks(bound, scale)],
    });
  }

  /** Breaks the line where two points are more than `maxStepSeconds` apart; lone points get a dot. */
  createLineSeries({name, color, times, values, offsets, style}, scale, maxStepSeconds) {
    const data = [];
    times.forEach((seconds, index) => {
      const value = Number(values[index]);
      if (seconds < 0 || seconds > this.endSeconds) return;
      if (seconds - times[index - 1] > maxStepSeconds) data.push({value: [times[index - 1], null]});
      data.push(Number.isFinite(value)
        ? {value: [seconds, scale.transform(value + (offsets?.[index] ?? 0))], text: formatNumber(value)}
        : {value: [seconds, null]});
    });
    data.forEach((point, index) => {
      if (point.text && !data[index - 1]?.text && !data[index + 1]?.text) point.symbol = 'circle';
    });
    // Without an explicit zlevel, ECharts 5.3.1 logs a warning when a tooltip highlights a point.
    return {
      type: 'line', name, color, data, symbol: 'none', symbolSize: 6, lineStyle: {width: 1.6}, z: 5, zlevel: 0, ...style,
    };
  }

  createMarks(bound, scale) {
    const areas = this.periods.map(({start, end, color}) =>
      [{xAxis: start, itemStyle: {color, opacity: 0.12}}, {xAxis: Math.min(end, this.endSeconds)}]);
    const markLine = bound && {
      silent: true, symbol: 'none', precision: 6, z: 8,
      lineStyle: {color: COLORS.fault, type: 'dashed'},
      label: {position: 'insideEndTop', color: COLORS.fault, backgroundColor: '#fffc', formatter: () => bound.name},
      data: [{yAxis: scale.transform(bound.value)}],
    };
    return {type: 'line', data: [], markArea: {silent: true, z: 7, data: areas}, markLine};
  }

  drawOverTime(element, {xAxis, top = 40, slider = {show: false}, ...options}) {
    const axisLabel = {formatter: seconds => `${formatNumber(seconds)} s`, hideOverlap: true};
    const chart = drawChart(element, {
      grid: {left: 58, right: 16, top, bottom: 24},
      xAxis: createAxis({min: 0, max: this.endSeconds, axisLabel, ...xAxis}),
      dataZoom: {type: 'slider', filterMode: 'none', ...slider, ...this.zoom},
      ...options,
    });
    chart.group = TIME_GROUP;
    return chart;
  }
}

function createTooltip(points, unit) {
  const rows = points.filter(point => point.data.text).map(point => {
    const name = createElement('b', '', point.seriesName);
    name.style.color = point.color;
    return createElement('div', '', name, ` ${point.data.text} ${point.seriesType === 'line' ? unit : ''}`);
  });
  return createElement('div', '', `${points[0].value[0].toFixed(1)} s`, ...rows);
}
