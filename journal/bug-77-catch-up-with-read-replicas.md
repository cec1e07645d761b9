# Bug 77: the catch-up with read replicas never finished (not run at full size)

**Found by** the project's own runs. **How it showed.** One try of `scenarios/catch-up-read-replica.yaml` failed 270,961 requests, and was stopped at a limit of 10 minutes. Its host withheld 3,244 vCPU-seconds, and its output is gone, so the cause is unknown.

**The 50 million rows did not fit:** they need 90 GB, and 45 GB of memory and 15 GB of disk were available. With fewer imported rows, on 12 cores and with data in tmpfs:

| rows | failed reads | failed writes | `c0` recovered after, s | worst read p99 in the fault, ms |
| --- | --- | --- | --- | --- |
| 10 million | 0 | 85 | 38.5 | **31** |
| 14 million, `cache_size_mb=512` | 0 | 87 | 20.9 | **22** |

Both finished with equal replicas, and missed only the latency limit of 10 ms. All failed writes were in flight at `c0` when it was killed, and got `UNKNOWN`.

tmpfs hides one possible cause, which is fixed: on a disk, snapshot files and compactions [delayed every replica's log](bug-72-reshard-fails-requests.md).
