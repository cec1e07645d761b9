# The last builds of 0.3.0, timed

[Results](../docs/results.md) has the commands and the summary. Each series had a fresh virtual machine with 32 vCPUs of AMD EPYC that ran nothing else, but its host had other tenants.
"Wait" is the time for which the vCPUs waited for the host during a round of runs. Times are in ms, and triples are regions a / b / c. The fixes after 878016df, such as 863ffe24 and b05c652a, were not timed.

## What was compared

With the Java client, each build ran its own `bench`, and so its own client library. For plain reads, 878016df ran `bench --client shared`. The earlier builds ran `cluster start --shards 2 --loss-percent 1`, and 878016df's `bench --client shared --topology` sent the load.

That `bench` cannot load a catalog into fbdfb9d. Removing `READREPLICAS`, `BULK`, `BEFORE` and `HEALTH` from its Java client did not suffice, and the remaining cause was not found.
So a copy was changed in three ways: `TOPOLOGY` lacks `READREPLICAS`, the catalog is loaded through the stock client, and the final quorum reads are skipped. The measured traffic is unchanged, but durability is unchecked in those three runs.

## The flash sale

Rows are in the order of the rounds. p99 is that of the worst region; the worst window covers both kinds of keys. No measured request failed, and none of the 8.5 million reads of a run was stale.

| Build | Wait, s | Client | Sale key p99 | Other keys p99 | Worst window | Write p50 | Server; client cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e6180f52 | 557 | Java | 9.54 | 96.8 | 189 | 66 / 71 / 79 | 3.74; 1.94 |
| | | Plain | 57.3 | 70.7 | 77.8 | 55 / 59 / 71 | -; 3.76 |
| 878016df | 87 | Java | 7.81 | 4.64 | 7.81 | 78 / 83 / 155 | 3.67; 2.47 |
| | | Plain | 6.05 | 5.34 | 6.21 | 92 / 96 / 168 | 3.16; 3.78 |
| e6180f52 | 124 | Java | 3.09 | 2.91 | 3.41 | 59 / 64 / 75 | 2.71; 1.95 |
| | | Plain | 62.7 | 58.6 | 62.7 | 56 / 60 / 72 | -; 3.77 |
| 878016df | 170 | Java | 2.24 | 1.86 | 2.26 | 76 / 80 / 153 | 3.27; 2.42 |
| | | Plain | 7.49 | 6.05 | 7.49 | 93 / 96 / 168 | 3.08; 3.65 |
| e6180f52 | 116 | Java | 3.49 | 2.70 | 4.00 | 59 / 64 / 75 | 2.63; 1.91 |
| | | Plain | 58.4 | 56.8 | 62.5 | 55 / 59 / 71 | -; 3.64 |
| 878016df | 4 | Java | 2.08 | 1.30 | 2.08 | 75 / 79 / 152 | 2.91; 2.25 |
| | | Plain | 6.05 | 5.22 | 7.42 | 92 / 95 / 167 | 3.03; 3.78 |
| fbdfb9d | 3 | Java | 5.22 | 2.35 | 5.22 | 47 / 51 / 65 | 5.71; 3.70 |
| | | Plain | 1,475 | 979 | 1,475 | 47 / 51 / 65 | -; 4.91 |
| 878016df | 11 | Java | 2.08 | 1.34 | 2.08 | 76 / 80 / 153 | 3.26; 2.34 |
| | | Plain | 5.73 | 5.06 | 5.73 | 91 / 95 / 167 | 2.83; 3.64 |
| fbdfb9d | 58 | Java | 2.91 | 2.29 | 2.91 | 48 / 51 / 66 | 5.90; 3.39 |
| | | Plain | 934 | 518 | 934 | 47 / 51 / 66 | -; 5.03 |
| 878016df | 4 | Java | 1.70 | 1.23 | 1.70 | 75 / 79 / 152 | 2.77; 2.11 |
| | | Plain | 5.86 | 5.18 | 5.86 | 91 / 95 / 167 | 2.93; 3.68 |
| fbdfb9d | 11 | Java | 1.94 | 1.49 | 1.94 | 47 / 51 / 65 | 5.62; 3.39 |
| | | Plain | 979 | 659 | 979 | 47 / 51 / 66 | -; 4.99 |
| 878016df | 219 | Java | 1.85 | 1.39 | 1.85 | 76 / 80 / 152 | 3.02; 2.26 |
| | | Plain | 6.40 | 16.0 | 28.4 | 94 / 98 / 169 | 3.46; 3.77 |

- In the run with 28.4, the generator's own send delay had a p99 of 1.98, against 0.35 to 0.87 in the other five. That suggests the host, but does not prove it.
- The sale key's plain reads missed their target of 6 in four of six runs.
- fbdfb9d's plain reads went backwards 449,796, 457,729 and 430,214 times. Their high p99 was not examined, and may come from the load generator: its writes were as slow.
- `hold-off` ran once, in the last round. It had no estimate in `c`, and so missed `min_far_estimate_percent`. The cause was not examined; a run of 12 s may be too short to earn an error budget.

## The slow voter

Read p99 per 10 s, for the worse kind of traffic. The windows hold: no fault, starvation, repeated pauses, a freeze, a slow disk, a kill, and the end of the restart. Java and plain runs alternated at a67fc474.

| Run | Region `c` | The worse of `a` and `b` | Failed writes | Serves after the kill, s |
| --- | --- | --- | --- | --- |
| Java | 2.5, 6.0, 2.7, 3.9, 4.5, 5.0, 3.8 | 2.4, 2.8, 2.2, 2.9, 1.8, 2.9, 2.4 | 1,695 | 16.8 |
| Plain | 6.2, 66, 20, 29, 6.1, 13, 59 | 6.4, 83, 34, 41, 6.4, 22, 117 | 1,829 | 17.6 |
| Java | 2.0, 2.5, 2.5, 4.5, 4.1, 4.3, 2.9 | 1.8, 1.9, 3.6, 2.5, 2.0, 2.4, 2.1 | 611 | 15.7 |
| Plain | 6.1, 44, 22, 17, 6.4, 29, 12 | 6.1, 54, 43, 33, 6.1, 44, 42 | 674 | 14.2 |
| Java | 1.9, 5.6, 2.1, 2.4, 3.0, 6.9, 2.6 | 3.0, 2.5, 2.1, 2.2, 1.6, 2.8, 1.8 | 2,712 | 15.5 |
| Plain | 6.5, 55, 19, 20, 6.1, 24, 29 | 6.6, 65, 49, 48, 6.3, 43, 36 | 705 | 16.2 |
| Java, no read replicas, 6296feec | 2.9, 176, 122, 179, 3.8, 182, 146 | 2.3, 4.4, 3.2, 3.9, 2.7, 4.9, 2.3 | 831 | 10.3 |

The second plain run also had 13.6 in a part of a window without a fault. Plain reads are slower in the healthy regions than in `c`, and their slow seconds often have a p99 near 55. That resembles [bug 850](bug-850-backlogged-voter-delays-plain-reads.md), but was not traced.
A later change of the due times beside a silent voter (0dc522ab) is not in these plain runs. Most failed writes got `UNKNOWN`; the first plain run had 1,204 `BUSY`.

## Other faults

The cold start's first windows were 369, 305 and 242. In the reshard, single half-seconds reached 70 in both builds; e6180f52's run had a wait of 126 s, and 6296feec's one of 11.
Failed writes: 78 in `freeze`, 112 in `dead-node`, and 344 in `sale-freeze`, where e6180f52 had 165.
