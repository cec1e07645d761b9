# The side-by-side comparison

## Problem

One test drifts by up to 50% between repeats on this hardware, so a peer's figure from another day is no baseline. The stores must alternate on
the same cores, with the same data and checks. [docs/comparison.md](../docs/comparison.md) has the method and the figures.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Where a waiting store runs | Moved to spare cores with `taskset` | SIGSTOP, after which both stores would first have to recover; cores of its own, which may differ in speed |
| Reads in all regions | Only the far one reads, and each writes 3% of its rate, which gives that node its full share of the writes | All three, which needs three times the client cores |
| Cassandra's links | Delays of 10, 2 and 60 ms by destination, whose sums are the three round trips | Delays per pair: every connection comes from 127.0.0.1 |
| Loading Currant | Single writes with retries | The bulk writer, which older servers do not understand |

## Ways in which the first version was unfair to Cassandra

- A coordinator holds a request thread for the whole round trip, and has 128 of them, which caps `QUORUM` across 62 ms near 2,000 requests a second.
  The write suite raises the limit to 2,048, and `QUORUM` reads are timed at 1,000 items/s.
- Six seconds of warm-up on two cores gave 1,600 items/s per core, a tenth of its warm figure. It now warms for 60 s on all cores.
- With the driver's default paging, `QUORUM` had a p50 of 71 ms but a p99 of 1,300 to 1,400 ms in all six runs: the 20 keys of an `IN` query were read one
  after another. The first guess was cold code. Without paging, p99 is 72 to 76 ms, and the median capacity at `ONE` is the same.

## Unequal work against Valkey

Valkey got the same 1,000 writes/s but neither flushed nor replicated them. The suite now also runs a primary with `appendfsync always` and two replicas, and reports both. That costs Valkey
up to a fifth per CPU-second (in one row nothing), and leaves its core partly idle while it waits for the disk. The targets are still judged against Valkey alone. Neither Valkey encrypts its
replication or waits for a replica before it acknowledges.

## Findings

- The capacity search is noisy, because one pause of 30 ms fails a 3-second run. Both stores fail trials by spikes: Cassandra at 60,000 items/s had a p99 of
  6 ms in one run and 66 ms in another, and Currant had 33 ms at 629,000 items/s on 2.0 of its 4 cores.
- Lettuce's p50 in the standard mix is 67 ms against 0.5 ms, because reads wait behind writes on its one ordered connection.
- The 1,000 writes/s beside the reads cost a one-core node about a fifth of its ratio to Valkey on batches (1.24 and 1.33 without, 0.97 and 1.16 with,
  from separate runs of Zipf keys). They do not explain the rest of the distance to the target of 2.
- Past its capacity Currant can collapse: at 685,000 items/s with 62,000 writes/s, more than half of the items failed, with 3.1 of 4 cores busy.
- At 2b682a4 the Zipf ratio to Cassandra was 8.1, after 8.8 and 7.5. The trials just past capacity still failed by spikes (p99 of 24 to 66 ms, with about 2 of 4 cores busy), so CPU time per read is not the limit. [latency-spikes.md](latency-spikes.md) has the cause.
