# Where the time goes at full size

## Questions for one shard
One machine cannot answer these: its packets cost a tenth of those between virtual machines, and it has no steal time.

1. What is the bare round trip *during* the load, and how much of the slowest 1% of the reads does it explain?
2. Is this build slower than release e6180f52 on the same machines?
3. What do plain reads cost the Java client's reads, and are they faster at read replicas?

The smallest cluster for them has 6 nodes of eight cores, 12 clients of four and a hub. No machine is exchanged, and no run is dropped.

## Questions for the full size
One shard was within 1.0 to 1.5 times the bare network, so it does not show the tail of [the last full-size run](scale-four-shards.md).

1. With 16 clients per node and 8 connections per client, what is the bare round trip during the load, and in which stage are the slowest 1%?
2. Why did writes and reads fail outside any fault?

The cluster has 24 nodes of eight cores, 48 clients of four and a hub. No machine is exchanged for its speed.

## Questions for a second cluster of one shard
At full size, a shard stayed overloaded for 26 s after a stall of 1 s. Which of three changes ends that, and what does each gain by itself? One machine lacks the tunnel's cost, which takes the nodes' spare CPU time. The cluster is the first one's size.

## Questions for the second run at full size
1. With the changes, does any request fail outside a fault, and how far is p99 above the bare network's?
2. Does a shard recover from the stall that collapsed it?
3. Do reads fail in the sale, the freeze or the rebuild of `valdria-faults.yaml`? What breaks first at a higher load?

The cluster and its rules are those of the first run.
