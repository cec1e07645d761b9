# Bug 1110: a bulk load overruns read replicas

## Problem
In [a rehearsal](scale-one-shard.md), all three regions loaded 100 million rows at 200,000 a second. Eighteen seconds in, two of the three read replicas logged "refers to discarded rows", and lost their streams.
Neither served again. Each fetched a snapshot, found that the log of 1 GiB had moved on meanwhile, and fetched the next. They received more rows than the shard held, and filled their disks of 24 GB. The voters needed 12.
No voter logged that message.

## Causes
1. **The staging buffer did not depend on the number of senders.** A voter sends up to 32 MiB of rows ahead of their stamps, and a receiver kept 64 MiB. That suits a voter with two peers. A read replica has three,
   so whenever batches waited for over a second, it discarded rows that it had announced. This is from the code and the voters' silence; the buffer's size was not sampled. A voter with four peers had the same flaw.
2. **Nothing slowed the load for a member in catch-up.** A snapshot ran at about 700,000 rows/s, and took 40 s to over 2 minutes. The log covered about 20 s of the load.

The first guess was a slow host. But the first discard came before any compaction, and a slow receiver delays its announcements, which slows the sender.

## Fix
A receiver keeps one window for each sender, and one more for batches whose stamps are in transit. A member that fetches rows asks its peers to pause bulk writes, as one with a slow disk does. They then continue at 3 MB/s for each coordinator.
So an import is slower while a node is rebuilt. That is the better trade: the region has one copy less until then.

`BatchStagingTest` and `BulkRateTest` each have a case that failed before.
