# The HTML report

## Problem

The text report has 10-second windows and each stale series' single worst window. It cannot show when a sale's first
second, a freeze or a growing gap happened, or in which order.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Library | Apache ECharts 5.3.1 as a WebJar, bundle `common` (653 KB inline), drawn as SVG so that a test can inspect it. | The full bundle (1,016 KB) adds nothing that the page uses. The WebJars of Plotly 2.35.2 and ECharts 5.6.0 could not be resolved. A CDN link fails offline. |
| Latency over time | One histogram per half second, traffic entry, region and direction, reduced to a summary once the checker's horizon has passed the interval. | Keeping the histograms makes memory grow by kilobytes per series and interval. |
| Stale reads over time | The checker's own sliding windows, with the maximum of each interval. | A sample at each interval's end: at 2,000,000 reads/s a window lasts 50 ms, so most would be missed. |
| Gap | `INFO` on a new connection, one thread per node, in every run. | The measured clients would queue it among requests. One thread for all nodes would stall 2 s per frozen node. Sampling only with `--html` would make those runs differ from the others. The sampling's cost was not measured. |
| Axes | Logarithmic, and linear from -1 to 1 for gaps and stale counts. | A held replica's gap is near -15 ms, a stalled one's reached 27,000 ms, and stale counts are mostly 0. |
| Browser test | `chromium --dump-dom`, its console log, and jsoup. | A driver library is a large dependency for four tests. |

## Failures

- ECharts stacks series along the wrong dimension when both axes are numeric: the path shares came out as triangles. The page
  now adds the shares itself. Only a screenshot showed this; the test, which checks that each chart has data, passed.
- A null on a category axis does not break a line, so the phase bars were joined. Each period is now its own series.
- The first test with a tooltip found a console warning from an unset `zlevel`.

## The flash-sale picture

Commit 91fe447, one run per column, none discarded; docs/contributing/benchmarking.md has the commands and figures. The default run missed
`read_p99_ms` for the sale key in `c` (30.1 ms). The page shows that two events of about one second caused it, at the sale's
start and 15.5 s later. In both, write p99 rose to about 400 ms in every region while the sampled gaps stayed under 10 ms.
The first-replica run had a similar event before its sale, so the shared disk is a suspect. The cause is not established.
