# What a topology change costs a node at 300 shards

**The question.** Do `init`, finalizing, resharding and changes of nodes cost each node at most linear time in the number of shards? Three changes did not. Each single change now does, but the command `cluster reshard` is still costly at this size.

## Method

By reading, these commands send a node only one request that grows with the cluster: `MERGETOPOLOGY`, which carries the whole topology each way. `init` and `finalize-upgrade` send it without a change, beside a few `INITSHARD` and `FEATURELEVEL` requests of constant size.
So one real node was measured, in a topology whose other nodes do not run. No whole command was run at 300 shards.

```sh
benchmarks/topology-changes.py ./currant /tmp/topology 75 150 300
```

Each shard has three voters and three read replicas. With the entries of a reading region, the stored topology has 116, 235 and 471 kB. A figure is the median time to the reply in 7 rounds, after 8 that warm the JVM up, and includes writing three copies of a changed topology.
Ranges cover three alternating runs of each build, on two cores of a shared machine. The earlier build is 0dfb1001.

| Change, in ms | Before: 75 shards | 150 | 300 | After: 75 | 150 | 300 |
|---|---|---|---|---|---|---|
| None, as in `init` and finalizing | 5-7 | 9-12 | 20-27 | 5-6 | 10-12 | 19-22 |
| Replace a voter | 20 | 30-36 | 57-84 | 17-23 | 30-32 | 39-49 |
| Add a reading region | 40-53 | 114-131 | **400-593** | 17-20 | 29-31 | 44-53 |
| Remove it | 42-44 | 115-133 | **400-539** | 16-20 | 31-36 | 43-52 |
| Start a move per pair of shards | 17-20 | 31-36 | 61-98 | 16-20 | 34-40 | 46-52 |
| Complete those moves | 36-42 | 83-96 | **254-347** | 17-22 | 32-35 | 47-51 |

## Causes

| Cause | Change | Rows that show it |
|---|---|---|
| `Topology.mergeChanges` searched all nodes for each changed one, and then built and validated a whole topology for it. | One index, and one construction for all changed nodes | The reading region's |
| `ShardChanges` did the same for each completed move, with tables of all slots. | All moves complete together. The version still rises by one per move, so nodes of both builds agree. | The last |
| `Forwarder.updateTargets` listed all nodes for each shard. | One grouping by shard | All changes. The second and fifth rows show about its gain: 10 to 50 ms at 300 shards, and none that is measurable at 75. |

The three were not timed in separate builds.

## What remains

A shard takes part in one move at a time. So adding or removing a single shard takes a step for each shard that gives or gets slots. `ReshardPlan` gave these numbers of steps:

| From | 75 shards | 150 | 300 |
|---|---|---|---|
| One more | 75 | 91 | 54 |
| One fewer | 74 | 110 | 55 |
| A tenth more | 12 | 12 | 12 |
| Twice as many | 2 | 2 | 2 |

The count peaks near 128 shards, since beyond that a shard has fewer slots than there are shards. `Resharder` exchanges the topology with every node at least twice per step. By calculation, not measured:

- Adding one shard costs each node about 3, 6 and 5 s at the three sizes, spread over the reshard. That is quadratic up to about 128 shards, and constant beyond.
- The command itself handles every node's exchange, so its cost per step is quadratic. From 300 to 301 shards it transfers about 180 GB: 54 steps, 2 exchanges, 1,800 nodes and 471 kB each way. `init` and finalizing transfer about 1.7 GB per exchange with all nodes.

**Untried.** The command could first compare digests, as nodes do among themselves, and after a step tell only the shards that move. It could parse equal replies once. `ReadingRegions.addRegion`, which runs only in the command, still builds a topology per added node.
