# The baseline

Tag `baseline`, commit fbdfb9de939455265b91fe01b60c9ddfdd38ac4b: the first build with every part of the main job. Peer
encryption came later. Later versions are timed against it with

    ./currant bench scenarios/standard.yaml

Headline geometry, 2 shards, 1 million keys, 100,000 reads/s, 3,000 writes/s, 60 s after 20 s of warm-up. Six nodes, the
link emulator and the load generator on 32 vCPUs of AMD EPYC, which builds and simulations kept at a load average of 60 to 100.

| scenario | priority | seed | read p99 a / b / c, ms | write p50 a / b / c, ms | worst window (of 100) | errors outside faults |
| --- | --- | --- | --- | --- | --- | --- |
| `standard` | `nice -n -18` | 2786266388138107951 | 9.6 / **11.7** / 9.9 | 52.2 / 56.3 / 69.6 | 0 | 0 |
| `standard` | `chrt -r 5` | 9198046077691722619 | 0.78 / 0.75 / 0.74 | 47.9 / 52.0 / 66.0 | 0 | 0 |
| `hold-off` | `nice -n -18` | 6557257928432303522 | 9.8 / 11.8 / 51.7 | 19.1 / 19.1 / 70.1 | 5 | 0 |
| `first-replica` | `nice -n -18` | 3836078966912759281 | 4.5 / 4.5 / 4.6 | 16.8 / 16.8 / 67.1 | 1,348 | 0 |
| `kill-restart` | `nice -n -18` | 294578205802657327 | 4.7 / 4.8 / 4.7 | 48.9 / 53.0 / 67.1 | 0 | 0 |

Every promise held in all five. Under `hold-off` the far region answered 27.5% of its items by estimate. At p = 0
(`first-replica`) the checker found 24,405 stale reads, so it can see them. The second run used 5.45 server cores, or
18,364 item reads per CPU-second; at this rate most of that is wake-ups and flushes, not work per read.

The first run missed the limit. The guess was garbage collection or the disk, but the load generator's own send delay was
3.6 ms at p99 too: on a full machine a high `nice` priority still waits for another thread's time slice. With real-time
priority the send delay fell to 0.16 ms and read p99 to 0.78 ms, on the same commit and a busier machine.

## Three collapses on the way
The protocol passed its simulation at once. Real processes found three ways to fall over that no simulation with free CPU
could, all of the same shape: work caused by a delay that lengthens the delay.

| symptom | cause | fix | gain by itself |
| --- | --- | --- | --- |
| Loading 1 million keys stalled with 672,454 unsaved | Timeouts retransmitted segments that were only queued, and the replica thread did nothing but send | Loss needs a later packet's echo; a window; delay lowers the rate (76b047d) | The load takes 13.5 s |
| 72% of items failed at 30,000 reads/s | Once a gap opened, every read became a per-key quorum request with retries | The stream's echo answers for all keys; at most 2,048 per-key requests | Not measured alone |
| 39% errors under `hold-off` | Netty runs queued tasks for up to 1 s before it reads a socket, so waiting reads kept out the watermarks that would release them | At most 0.5 ms of tasks (ccb5d87) | 0 errors |
