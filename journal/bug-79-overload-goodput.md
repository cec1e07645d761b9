# Bug 79: goodput falls in overload (open)

**Found by** the project's own runs. **How it showed.** Goodput fell to 75% of its peak, and to 32% on busy cores, where 80% is required. With a near cache, up to 60% of requests failed.

One run per row, on 12 exclusive cores of a machine whose other 20 were saturated:

| run | worst goodput / peak | |
| --- | --- | --- |
| `benchmarks/overload/run.sh --seed 1` at 9c863e47 | **75.6%** | 690,000/s at the highest load |
| With the client's fix of bug 72, and that of bug 78 | **76.2%** | 820,000/s |
| A later build | **71.6%** | 700,000/s |
| `writes.sh --duration-s 6` | **74%** | 115,000/s at 16,000 in flight, 101,000 at 64,000 and 85,000 at 160,000 |
| One client with a near cache of 16 MB, at 1, 2, 3 and 5 times 250,000 items/s | About **76%** | 220,000 to 290,000/s |

**Reads.** Goodput does not collapse, but varies between windows. In the second run it was lowest in the first window of the highest load, and highest 40 s later. That fits [the JIT compiler's share](overload.md#the-cause-of-the-dips) of each node's only core; it was not profiled again.

**Writes.** No write got `UNKNOWN`, and no light client's request failed. The replica thread is 88% busy at every step. Refusals and garbage collection take about 0.25 more of the five cores.
A lower refusal rate and a shorter queue [gained nothing](flow-control.md).

**Near cache.** 97% of the misses were for a lapsed lease. A lease lasts about 12 ms, and its reply waits behind the connection's backlog. So a saturated client has no hits, and refuses what exceeds its rate without a cache: 59% of this run. Every failure was `BUSY`.
A second lookup [gained nothing](near-cache.md#overload). Leases would need a connection and a thread of their own, which was not tried.

**Fixed.** A node that lagged past the deadline [stayed ready](bug-78-failures-after-a-cut.md).

**Test.** The runs above. They depend on CPU time, so no deterministic form exists.
