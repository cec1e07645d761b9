# What the correctness fixes cost together

9bc03b84 and a11a6dba ran alternately, three times each, on 32 idle vCPUs of AMD EPYC. Each bug's file has its own cost, mostly by reasoning.

```sh
./currant bench scenarios/standard.yaml --warm-up-s 15 --duration-s 20
benchmarks/import.sh /dev/shm/import 14000 5000000
```

| | 9bc03b84 | a11a6dba |
| --- | --- | --- |
| Read p99 in the worst region, ms | 1.99, 2.02, 1.99 | 2.16, 2.04, 1.96 |
| Server cores | 1.67, 1.69, 1.72 | 1.85, 1.83, 1.72 |
| Failed requests | 0 | 0 |
| Import, 1,000 rows/s | 437, 497, 492 | 384, 384, 410 |

The import's median is 22% lower. It now hashes its input ([bug 20](bug-20-checkpoint-of-changed-file.md)), but no profile assigns the loss to a fix. Write latency was not recorded.

## With the hold of reads without a token

9bc03b84 and 9eda1e1b ran in the same way. For the last three rows, 16 connections wrote one key at a0 of a default local cluster, while one connection read at c0 for 3 s, one request at a time.

| | 9bc03b84 | 9eda1e1b |
| --- | --- | --- |
| Read p99 of `standard` in the worst region, ms | 1.91, 1.93, 1.98 | 1.96, 2.06, 2.03 |
| Import, 1,000 rows/s | 462, 499, 500 | 391, 404, 382 |
| `GET` of that key, p99 in ms | 0.43, 0.54, 0.61 | **55.5, 56.2, 55.3** |
| `GET` of another key | 0.44, 0.57, 0.53 | 0.39, 0.48, 0.77 |
| `CGET` of that key with `SESSION` | 0.48, 0.52, 0.50 | 0.39, 0.50, 0.59 |

Each whole run took 13 to 20 s longer, of which the import explains 2 to 3. The rest was not traced. Two runs of the new build also had brief failovers, with no failed request.

## In overload

`benchmarks/overload/run.sh --seed 1` ran in the same way. Each build missed the limit of 80% once ([bug 79](bug-79-overload-goodput.md)).

| | 9bc03b84 | 0a956824 |
| --- | --- | --- |
| Worst goodput, percent of the peak | 88.4, 91.7, 58.5 | 88.2, 46.5, 88.8 |
| CPU seconds of all processes | 956, 898, 906 | 987, 1,013, 997 |

## With the fixes up to bug 405

9bc03b84 and b651feeb ran the first two commands in the same way.

| | 9bc03b84 | b651feeb |
| --- | --- | --- |
| Read p99 in the worst region, ms | 2.16, 2.03, 1.95 | 2.06, 1.98, 2.01 |
| Write p50 in region a, ms | 54.0, 53.8, 53.5 | 58.1, 58.4, 58.4 |
| Write p99 in the worst region, ms | 77.8, 77.8, 77.3 | 80.9, 80.9, 80.9 |
| Server cores | 1.73, 1.71, 1.63 | 1.70, 1.74, 1.77 |
| Failed requests | 0 | 0 |
| Import, 1,000 rows/s | 464, 494, 522 | 389, 393, 381 |

Writes take 3 to 5 ms longer at the median, and the import's median rate is 21% lower.
