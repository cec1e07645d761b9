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
