# Read fan-out

## Problem
A read can ask the other replicas at once, or only when the gate refuses the local answer.

## Options
`./currant bench scenarios/standard.yaml --warm-up-s 12 --duration-s 15` at f4b95d1, three alternating runs, otherwise idle 32 vCPUs.

| `read_fan_out` | read p50, ms | worst region's p99, ms | server cores |
| --- | --- | --- | --- |
| `lazy` | 0.26, 0.27, 0.26 | 0.98, 1.41, 0.89 | 4.53, 4.77, 4.48 |
| `eager` | 0.38, 0.41, 0.39 | 2.78, 2.45, 1.67 | 6.34, 6.54, 6.25 |

`lazy` is the default. The local decision takes far less than a link delay, so an early request can gain only when a stream stalls
during a wait. That case was not measured. The cost of `eager` is understated, because per-key requests are limited to 15,000 a second.

## Per-key requests were the wrong primitive
The first version answered every quorum read with a request per key. Under load that fed on itself: a gap turned all reads into
requests, whose retries starved the streams that would have closed the gap, and 72% of items failed at 30,000 reads/s. But a
watermark that echoes a packet sent after the read arrived already is a quorum answer, for every key. With that, 100,000 quorum
reads a second cost 5.7 server cores against 4.5 for local ones, and take the round trip plus 2 ms at p50.
