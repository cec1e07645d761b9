# Bug 1932: a pipeline of plain reads gets errors while all caches fill (open)

**Found by** a model that tested cold caches, on real processes. Both cases are regressions of [the fixes of bug 1462](bug-1462-disk-queue-ignores-deadlines.md); release 0.3.0 failed no read. No reply was wrong.

All three voters restart on disks that load about 800 rows/s, and a client sends 6,000 `GET`s with one write.

| Link | Seen | Cause, by reading |
| --- | --- | --- |
| Any | In four runs, 94 to 475 reads of the first pipeline got `BUSY` or `DEADLINE`. | An overloaded cold voter forwards to a copy that reports `READY`, as a cold copy does until it gets load. `ReadRouter` then reads locally only after `UNAVAILABLE`. |
| 5 Mbit/s | In two runs, about 4,000 got `BUSY`. None did at 20 Mbit/s. | `MultiplexingDetector` takes ten short inputs, 5 ms apart, for a shared connection. |

**Fix to try.** Read locally after `BUSY` too, if the read may wait for the disk. For the second case, count only inputs that end at a command's end. Neither was tried.
