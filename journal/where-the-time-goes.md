# Where the time goes at full size

## Questions for one shard
One machine cannot answer these: its packets cost a tenth of those between virtual machines, and it has no steal time.

1. What is the bare round trip *during* the load, and how much of the slowest 1% of the reads does it explain?
2. Is this build slower than release e6180f52 on the same machines?
3. What do plain reads cost the Java client's reads, and are they faster at read replicas?

The smallest cluster for them has 6 nodes of eight cores, 12 clients of four and a hub. No machine is exchanged, and no run is dropped.
