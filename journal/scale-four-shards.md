# The main job at full size, on four shards

## Questions
One machine cannot hold 400 million rows, and [one shard](scale-one-shard.md) does not show what four connections per region cost a client, or how the hottest shard fares.

1. Do ten minutes of `scenarios/valdria.yaml` fail no read, with p99 at most 10 ms in every region, for the Java client and for plain reads?
2. Does that hold through `scenarios/valdria-faults.yaml`: a sale, a frozen voter and a lost machine?
3. Do twice the rates fail no read, and what saturates first?

The smallest cluster for them has 24 nodes of eight cores, 48 clients of four and a hub.

## The rule for rejecting machines
Fixed before the start: all machines run `poll-while-idle` and chrony. A machine is exchanged, once, if one `check-network` before the load reports over 0.1 cores of steal time for it.
No machine is exchanged and no run is dropped afterwards. The bare network is measured again after the last run.
