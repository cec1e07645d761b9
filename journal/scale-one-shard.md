# One shard at its full rate and size, on separate machines

## Questions
The full size is to run on 4 shards of eight cores instead of [8 of six](scale-full-size.md). One machine cannot answer these questions: six nodes with 100 million rows each exceed its memory and disk, its packets cost a tenth of those between virtual machines, and it cannot drop unsynced writes.

1. Does a node of 32 GiB and a disk of 32 GiB hold 100 million JSON rows, and how long do a load, a start and a rebuild take?
2. At 500,000 reads/s and 15,000 writes/s, how far is read p99 above the bare network's, for the Java client and for plain reads?
3. Does that hold through a sale of 5,000 updates/s, a frozen voter and a lost machine? What saturates at twice the rates?
4. Does a power loss of one, two or all voters lose an acknowledged write or update, on the new write path and formats?

The smallest cluster for them has 6 nodes of eight cores, 12 clients of four and a hub.

## The rule for rejecting machines
Fixed before the first start: a machine is exchanged if `check-network` reports steal time over a tenth of its cores, in one check before the load. No machine is exchanged and no run is dropped afterwards.
