# Metrics and draining

## Problem

Operators need latency and the most refused keys, but a cached read takes about a microsecond. Two clock reads and a shared histogram
per read would show in the cost per read.

## Sampling

| Option | Why not |
| --- | --- |
| Time every request | The cost above; not built. |
| Time each socket read | It cannot separate reads from writes, and misses requests that wait. |
| Every 64th request | It aliases with periodic traffic, and a quiet node gets almost no samples. |
| **Probability 1/weight, with the weight adapted to one sample per millisecond** | Chosen. |

The gap to the next sample is geometric and the sample counts `weight` times, so sums are unbiased even while the weight changes. A
test feeds a share of exactly every fourth command in bursts, and gets 24 to 26%. Errors and refused keys ride on the same samples.
In a profile of one I/O thread under `redis-benchmark -P 32` (216817d, shared cores), the sampler had 0.11% of 7,460 samples.

Keys are user data and the HTTP port has no password, so `/metrics` shows ranks unless `metrics_show_keys` is set. `INFO` names the
keys, since anyone who may send it may also scan them. The port is off by default because no fixed port suits several nodes on a host.

## Wrong guesses

- `/ready` first repeated `PING`. With both peers killed, the last node still said ready while it could answer no read. It now also
  needs N-W reachable peers.
- `promtool` 2.42 found no alert at all until each test group named its `interval`.

## Draining

The guess was that closing idle connections at SIGTERM leaves writes on the network `UNKNOWN`, so a node now first serves for
`drain_delay_ms` while it reports that it is not ready. A script, since replaced by the fault `rolling_restart` of `bench`, restarted all three nodes under 20,000 reads/s
and 1,000 writes/s with 1 s deadlines. It ran on cores 22-31 of 32 vCPUs of AMD EPYC, which other work oversubscribed (load average 25 to 65).

| Commit | `drain_delay_ms` | Failed of 945,000 read requests, seeds 1, 2, 3 | Failed of 90,000 writes |
| --- | --- | --- | --- |
| fd8b59b | 0 | 0, 0, 0 | 0, 0, 73 |
| fd8b59b | 1500 | 0, 0, 0 | 0, 181, 0 |
| 216817d | 1500 | 0, 0, 0 | 0, 0, 66 |

The guess did not show: at this write rate a connection is never idle, so its first refused write moves the client away. The delay
stays for load balancers, which learn only from `/ready`. The failed writes were missed deadlines, not closed connections, and came
in the runs with the highest read p50 (1.8 to 3.4 ms, against 0.5 to 1.2). That suggests CPU starvation, but quiet cores were not tried.
