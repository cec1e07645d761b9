# The dashboard and the client's metrics

## Dashboard

Only `currant_node` has the labels `region` and `shard`, so each query joins with it. That needs no relabeling in the user's Prometheus. Panels by node show the top ten, since a cluster can have 1,000.
The test requires a series, with the labels of the legend, from every query: a misspelled metric is valid PromQL and returns nothing. Grafana is not in Debian or conda-forge, so the page was never rendered.

## Micrometer

| Option | Verdict |
| --- | --- |
| Only `ClientStatistics` as counters | No latency and no errors, which is what a page's owner wants to see. |
| A decorator around `CurrantClient` and `Session` | Repeats every method, and adds a future to each call. |
| **A listener where a request ends** | Without a listener, it costs one volatile read per request. It also serves other libraries. |

The cost with a listener was not measured.

## `expires` in `INFO keyspace`

It stays 0. The index of deadlines keeps outdated entries until their time, so its size is no count. An exact counter would need a read of the old row before each write, and a count on demand a scan of the index with a lookup per entry.
