# The main job at full size, with read replicas and near caches

## Outcome
**Ten minutes had read p99 14.5 / 12.4 / 11.3 ms in `a` / `b` / `c`: a miss**, after 30 to 44 on [102 nodes](scale-102-nodes.md). That is 1.89, 1.26 and 1.42 times the network check's median machine.
All six checks held in every run. [tail-latency.md](tail-latency.md) has the changes since the rehearsal, and [the docs](../docs/scale.md) the layout.

The nodes ran main as of just after 1e2cef9, plus `direct_io`, with `log_retention_mb=1024`. That is before stream parity and the changes for outages that came with it.
From run 4 on the clients sent every 3.1 ms. They also had the [second lookup of delayed misses](near-cache.md#overload), which was not kept.

## Machines
The rule, fixed beforehand, was that of `check-network`: steal time over a tenth of the cores. Applied once, before loading, it rejected 5 of 108 machines. Sixteen minutes later 13 of the 96 would have failed it; they stayed.
The correlation of the clients' steal time between runs 1 and 2 was only 0.55. No machine was lost, and none used over 16.4 of its 24 GiB. Loading took 255 s, and compaction about two more minutes.

| check, at 55% hits | p99 of the best, median and worst machine in `a`, ms | `b` | `c` |
| --- | --- | --- | --- |
| Before loading | 7.1, 8.0, 10.3 | 7.0, 10.1, 12.0 | 6.9, 10.0, 14.2 |
| Before run 4 | 6.8, 7.7, 12.9 | 8.8, 9.9, 14.5 | 7.0, 8.0, 10.8 |

## Runs
| run | seconds | read p99, ms | worst 10 s | median client machine | failed reads |
| --- | --- | --- | --- | --- | --- |
| 1, while all nodes compacted | 20 | 16.3 / 16.0 / 12.3 | 17 | 11.4 / 13.3 / 10.6 | 0 |
| 2 | 60 | 11.1 / 13.1 / 12.5 | 17 | 9.5 / 9.0 / 9.5 | 0 |
| 3, six variants | 48 | 11.8 at worst | | | |
| **4** (seed 2) | 600 | **14.5 / 12.4 / 11.3** | 59 | 10.9 / 11.3 / 11.2 | 0 |
| 5, faults: outside them, with the sale | 80 | 11.3 / 11.0 / 11.2 | 16 | | 0 |
| 6 | 120 | 10.9 / 10.6 / 9.7 | 16 | | 0 |
| Then at once twice the rates | 40 | 717 / 26 / 60 | | | 0.25% |
| 7 | 120 | 11.4 / 11.7 / 10.9 | 16 | | 0 |
| Then 3, 4 and 5 times the rates | 15 each | | | | 18%, 44%, 60% |
| 8, twice the rates, two I/O threads | 30 | 15.9 / 12.1 / 13.0 | 32 | 12.1 / 10.2 / 11.0 | 0 |
| 9, read replicas only | 30 | 14.7 / 11.1 / 11.6 | 17 | 9.7 / 9.9 / 10.6 | 0 |
| 10, near cache only | 30 | 11.7 / 10.1 / 10.6 | 14 | 9.3 / 9.5 / 9.9 | 0 |
| 11, neither | 30 | 12.5 / 12.2 / 16.6 | 27 | 11.7 / 12.1 / 16.5 | 0 |

In run 4, one client of `a` had 0.9 cores of steal and p99 56 ms; the next worst there had 15.6. Thirteen of the 48 clients were under 10 ms. Single reads had 14.1 / 12.0 / 10.9 ms. Hits were 53.5%, or 87% of the ceiling for unlimited memory.

**Either part alone gains as much as both**, within the noise of such short runs. The near cache alone, on half of the nodes, was as fast as any layout, and its writes took 12 to 29 ms less than with both.
With read replicas, 11% of the misses were hedged, and lapsed leases were 5.4% of the misses instead of 1.2%. Read replicas are for outages, not for the tail.

## Faults
No read failed in run 5. The 1,473 failed writes were in flight at a fault, and got `UNKNOWN`.

| event | read p99 per half second in the affected regions: medians per 10 s, and the maximum, ms | |
| --- | --- | --- |
| The sale | 10 to 12, 56 | Its key had 10.9 / 8.6 / 6.8 ms at 93 / 96 / 97% hits, and its misses 16 to 20. |
| `c6` frozen for 8 s | 12, 19 | |
| `a5`, `b0` and `c7` killed | 9 to 13, 54 | Each served 9 s after its restart. |
| `c1`'s machine destroyed | 10 to 12, 47 | A new one took 49 s, and 50 million rows 123 s. |

The keys of `c6` and `c1` had p99 13.6 ms, and 34 in their worst 10 s.

## Where it ends
The clients end first, so the nodes' limit is still unknown. At three and four times the rates, the median client's I/O thread was 84% busy, and the median node had 3.4 of its 6 cores idle.
**A saturated client still amplifies its overload**: hits fell from 53% to 22% and then 3%, since every lease arrives expired, and a quarter of that run's misses were hedged.
Hedging only once a later read is answered would remove the second part.

Run 8 differs from the step in run 6 by a second I/O thread (`-XX:ActiveProcessorCount=6`), a ramp, and a heap of 8 GiB instead of 7. Which of them mattered was not separated.

## Not run
A thousand machines, or a tenth of them. At 5,000 packets/s per client they need over 1,200 cores, for 11 minutes of start-up and about 10 of loading and traffic, which was more than we could hold.

## Repeating it
1. Get 48 nodes of six cores with 25 GiB of free disk, 48 clients of four, and a hub with no added delay, which used 1.2 cores.
2. Run `cluster configure --read-replicas 1 --set listen_host=0.0.0.0 --set direct_io=true --set log_retention_mb=1024`, and add the three files that `benchmarks/machine.sh` names.
3. On all machines: `machine.sh tune`, then `check-network`, the responders first, and `start-nodes`.
4. `machine.sh bench load scenarios/valdria.yaml --seed 1`; later runs add `--reuse-catalog 1`. We emptied the nodes' page cache once, after loading.
5. Time the faults of `valdria-faults.yaml` with `--start-at`. A load process needs up to 90 s to touch its heap; all runs but 4 had 5 to 8 GiB instead of 10.
