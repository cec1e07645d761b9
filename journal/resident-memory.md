# Resident memory

## Problem

In `benchmarks/read-path.sh soak`, a node grew from 1,072 to 1,183 MiB in 31 minutes, and was still growing by 3 MiB a minute.

## Cause

The guesses were RocksDB's index and filter blocks, and the JVM. Native memory tracking gave the JVM 98 MB beyond its heap. But after three minutes, `jcmd System.native_heap_info` listed
about 180 glibc arenas, in which 255 of 302 MB were free. A dozen held about 10 MB each and nothing live.

glibc raises its mmap and trim thresholds to the largest block that was freed. Each subcompaction is a new thread, so its buffers probably end up in yet another arena, and this machine allows 256.

## Options

| option | verdict |
| --- | --- |
| `-XX:TrimNativeHeapInterval` | Not built. It holds each arena's lock while it works. |
| `MALLOC_ARENA_MAX` | Not built. Cache misses [had waited for a `malloc` lock](warm-up.md) before. |
| **`mallopt`: both thresholds fixed at 512 KiB** | Chosen. After nine minutes, 92 of 127 MB were free. |

| minute | 1 | 5 | 10 | 15 | 20 | 25 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Resident MiB at ccfb44b | 1,004 | 1,013 | 1,017 | 1,013 | 1,019 | 1,017 | 1,017 |

Memtables now take page faults. The median read capacity stayed at 171,000 items/s per core (80, 202, 171 before; 171, 171, 198 after).
