# Due times for reads without a token

## Problem

The fix of [bug 35](bug-35-reads-without-token.md) made a read without a token wait one hold for a new row. A plain `GET` of a constantly written key took 55 ms, and so did every reply behind it on a shared connection.
The target is 10 ms. The promise had to stay: such reads do not go backwards across connections or regions.

## The rule

The writer waits instead of the reader. [Architecture](../docs/architecture.md#due-times) states the rule: a write takes effect at the later of its coordinator's due time and the base maturity of W votes.
A read selects the highest version that may have taken effect at its start, and returns it once it certainly has. So the wait is the width of the clock bounds: twice `clock_error_ms`, plus 0.4 ms of drift.

The maturities alone would do while all voters are heard: an unknown vote matures after its voter's watermark, so a slow flush delays the write and no read. With a silent voter, any write might have had that voter's vote at once.
The due time covers that case.

| Option | Result |
| --- | --- |
| Switch at W matured votes, without a due time | p99 of 15 to 38 ms in the prototype |
| Install a row only when it is due | A hot key's quorum reads went from 15 to 55 ms in the prototype |
| Keep the due time on the coordinator's clock, and convert it at each read | The prototype's way. It needs the coordinator's incarnation in each vote, and a direct link to it. |
| **Each vote carries bounds on its sender's clock, and is converted on arrival** | Chosen. A relay adds its own uncertainty, and a reader compares local times only. |

A converted lower bound is too late if the local clock stops afterwards. `DueClock` therefore counts every rise of a peer's offset as lost time, and deducts it from the bounds that were converted before.

## Decisions

| Question | Decision |
| --- | --- |
| The busy margin of 60 ms | The votes of all N used to end it. A due time cannot wait for less than the hold, and the prototype's write p50 rose to 120, 124 and 145 ms before the new write order. Cutting the margin would have given up the [capacity that it gained](latency-spikes.md). So a watermark has two promises: reads without a token rely on the base hold, with at most 14 ms of the margin, and reads with a token on all of it. |
| A key with 1,000 versions that are not due | Versions are linked in order of installation, in blocks of 32 with a summary, so a search takes about 100 steps and no lock. Sorting by version would cost the replica thread up to 1,500 steps for each write of the far region. |
| Memory | A version is dropped once a higher one is settled. Above half of `stream_buffer_mb`, the oldest are dropped early, and their slots fall back to the hold. |
| Imports | Rows of batches and catch-ups are listed only within 10 s after a read without a token. |
| A replaced row that was not cached | It is still in the write buffer or in RocksDB, since the store writes every second or two. A read that needs it loads it from there. |
| Values over 1 KiB | The second step of such a read takes the lowest kept version from the gated one on, instead of the newest. |
| A plain `GET` after a read with a token | The connection remembers its token's clock (`SeenClock`), and later reads include every row up to it. A forwarding node passes it as `SEEN`. |
| Sessions rest on no clock | Each key's history remembers the highest version that it has returned. |
| Quorum reads | They rest on no clock, so they must return the newest version, and wait until it is settled. |
| A higher version that stands for a missing lower one | A quorum reply, a catch-up, a snapshot, a skipped entry at a read replica and a pending entry below the visible row each raise the lowest version that a read may select. |
| Handoffs | The destination knows no due times, so the source selects the newest version once the slot is closed. |

## Measurements

`./currant simulate-traffic --plain-reads --ack-hold always --warm-up-s 10 --seed 1 --count 3 --scenario ...` at 8fd1db2c, with round trips of 12, 70 and 62 ms and 1% loss. Each p99 is that of the worst region and 10-second window, in ms, over three seeds.
"Shared" is all reads of a region on one connection. Every run passed the linearizability check. In the simulation, code takes no time.

| Scenario | Hot key p99 | Shared p99 | Write p50, near and far |
| --- | --- | --- | --- |
| `calm` | | 2.5 to 2.6 | 77, 150 |
| `sale_all_regions`, 5,000 writes/s | 4.5 to 4.6 | 4.4 to 4.5 | 77, 150 |
| `sale_20000` | 5.3 to 6.2 | 6.1 to 6.7 | 75, 148 |
| `reprice_popular`, `reprice_uncached` | | 2.5 to 3.1 | 75 to 78, 148 to 151 |
| `sale_large_values`, 1,000 writes/s of 4 KiB | 4.5 to 4.6 | 4.4 to 4.5 | 78, 151 |
| `sale_deletes` | 4.5 to 4.6 | 4.5 | 77, 150 |
| `import_popular` | | 2.6 to 2.8 | 74, 148 |
| `sale_dead_region`: a, b, c | 4.7, 4.8, 4.5 | 4.8, 4.8, 4.5 | 146, 162, 46 |
| `sale_slow_other_link`: at a, b, c | 4.6, 4.8, 4.7 | 4.5, 4.7, 4.6 | 155, 172, 148 |
| `sale_busy_margin` | 4.5 to 4.6 | 4.5 | 95, 166 |
| `read_replicas` | 4.8 to 4.9 | 4.7 to 4.8 | 93, 146 |
| `burst_loss` | 4.8 to 6.6 | 4.8 to 6.5 | 77, 150 |
| `sale_cut_link`: b-c, a-c, a-b | 15.9, 15.9, 11.4 | 30.2, 15.8, 41.8 | 71 to 150, 139 to 161 |
| Round trips of 85, 171 and 235 ms | 4.6 to 4.7 | 4.5 to 4.6 | 259, 376 |

At 5,000 writes/s of 4 KiB, 97% of the reads took over 10 ms, with a token too. The cause was not examined.

On real processes on an idle 32-core machine, `scenarios/sale.yaml` at 200,000 items/s gave these ranges over three runs of 107c945c, alternating with 59fc6f2b.

| Client | Sale key p99 in a, b, c | Other keys' p99 | Before |
| --- | --- | --- | --- |
| Shared connection | 6.6 to 6.9, 6.7 to 7.0, 6.8 to 7.1 | 6.3 to 6.7 | 58 to 59 |
| Pool | 5.8 to 6.3, 6.3 to 6.7, 6.8 to 7.0 | 2.5 to 3.5 | 18 to 26% of the requests timed out |

Write p50 was 77 to 80, 81 to 84 and 153 to 155 ms. The goal for reads was 6 ms, so three changes followed. The first two apply only while a shard has reads without a token.

| Change | Gain in the simulation | Cost |
| --- | --- | --- |
| One more flush interval of hold, in which a lost segment is repeated | `sale_20000`, shared: from 6.1 to 6.7, to 4.4 to 4.5 | Writes take 7 ms longer. |
| Due times are multiples of 16.8 ms of the shard's time, unless the shard is busy | The hot key at c, in one run: p50 from 2.1 to 0.2, and p90 from 4.1 to 2.8. Fewer long waits then coincide with other delays. | Another 8 ms: write p50 is 91 and 164. |
| A paced I/O thread wakes for its next timer | Not simulated. It saves up to one poll interval, 0.65 ms. | More wake-ups while reads wait |

Halving the wait itself is possible in principle, since the timing assumption bounds each pair of clocks by one `clock_error_ms`. It needs a measurement between every two copies, which read replicas and a cut link lack, and was not tried.

## Mistakes on the way

| Mistake | How it showed | Fix |
| --- | --- | --- |
| A read replica skipped entries below its visible row. Stamps now lie in the past, so that was most writes of the far region. | p99 of 50 ms at read replicas | It keeps an entry that has a due time. |
| With one late stream, the far region counted its own vote as the second, which matures 20 to 35 ms after the due time. | p99 of 17 to 40 ms on a shared connection, in one seed of six | The coordinator tells the peers that have not voted when the write takes effect. That seed then had 8.4 ms. |
| The bounds took 16 bytes per vote, and that notice went to every peer. | A shard limited by packets lost about a fifth of its writes | 8 bytes, and the notice goes only to peers with reads without a token. |
| Watermarks were taken to cover the votes for a batch. | `LINEARIZABILITY` in a scripted test: a quorum read commits one row with votes that the coordinator ignores | Only the due time bounds a batch. |
| Due times also applied at W = N. No voter's read depended on its clock there, so no peer confirms that clock. | `LINEARIZABILITY` after a suspend, in one of about 300 seeds | No due times at W = N. |
| A connection with a lease could get the previous version after the lease had listed the change, and would cache it for good. | From reading; the Java client always passes a token | Such a connection selects the newest version. |

## On real processes

`scenarios/sale.yaml` on 32 idle vCPUs, three runs of each. The first two rows alternated. The sale key's read p99 is that of the worst region.

| Commit | Shared connection, ms | Pool, ms | The sale key's write p50 in a / b / c |
| --- | --- | --- | --- |
| 59fc6f2b, without due times | 58.1-59.1 | 18 to 26% of all requests failed | 53/58/70 |
| 107c945c | 6.8-7.1 | 6.8-7.0 | 78/82/154 |
| e7c23941, with aligned due times | 5.8-6.05 | Not run | 93/98/169 |

The last millisecond cost each write 15 ms, while plain readers exist. The Java client's p99 was 2.7 to 3.3 ms at 59fc6f2b, and 2.8 to 3.1 at e7c23941.
