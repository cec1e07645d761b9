# Shard generations and `cluster init`

## The problem

Empty voters formed a shard by themselves. A host that was installed again has the files and peers of its first start, so no rule could tell the two apart
([112](bug-112-replaced-voters-form-a-cluster.md), [192](bug-192-emptied-shard-claims-moved-slots.md)). Six mechanisms had narrowed the gap:

- Two start records per node, which the operator deleted to start a shard empty.
- A wait for a peer with data, decided from the text of its `HEALTH` error, and an exception for [shards without slots](bug-351-wiped-voter-blocks-added-shard.md).
- A 3 s wait at the first start of shard 0.
- A check for [rows without a log](bug-203-damaged-survivor-releases-no-peer.md).
- A wait for [a disk that was set aside](bug-265-donors-lost-during-rebuild.md).
- An epoch that voters raised when [a read replica knew more than they did](bug-194-read-replica-outlives-emptied-shard.md).

Nothing named the shard's history either. An old voter's disk that returned to an emptied shard merged its rows back.

## The design

A `Generation` is an identity, which `cluster init` draws, and the last `LossRecord`, whose sequence is the counter. Disks, packets and TCP frames carry it.

| Rule | Where |
|---|---|
| A voter votes only if its own disk, or one from which it has caught up, has the shard's data. | `RecoveryQuorum` |
| Packets and frames of another identity are dropped. A read replica's link also compares the loss record. | `GenerationFilter`, `FrameConnection` |
| A disk with data is rebuilt only once W voters report one other generation. A voter keeps the old data in `*.damaged`. | `GenerationFilter` |
| The database stores the generation before any row. A log of another generation is not replayed. | `GenerationStore`, `LogRecovery` |

These replace the six mechanisms. Directories of formats 1 and 2 all get the identity 1, so an upgrade needs no agreement.

Only the first region's voter creates a shard, and only while it hears all the others without data. So two commands cannot create two identities.

**An interrupted command and an erased shard** look alike: one shard exists, and another is empty. The command therefore has two phases. It first writes `init-prepared` on
every node, which it does only if all are empty, and then creates the prepared shards. A node deletes the file with its first data. A cluster whose disks are all
empty has no evidence left, so the command also writes `cluster-created` beside the topology file.

**A reshard** creates a destination only if `Topology.hasFormerSlots` is false. A shard that was removed and added again counts as new. The topology names only a slot's first and previous owner,
so an added shard whose former slots have all moved again counts as new too. It has no rows to lose.

## Options that were rejected

All by reasoning; none was built.

| Option | Why not |
|---|---|
| Order identities by their creation time | A clock that was set back would make the old disk win. The time is only a veto: an identity that seems earlier wins only if its W voters serve. |
| Follow any voting peer of another identity | One restored virtual machine would rebuild two current voters. |
| Create shard 0 last, instead of two phases | The other shards could not serve before it, and an erased shard 0 would look like an interrupted command. |
| Mark the creator with `visibleThrough` 1 | Snapshots already use 1 for a donor that vouches for no row. The creator's disk is complete instead, since no vote exists yet. |
| Let `FORCERECOVERY` start a shard without data | Two commands would do one thing, and the purge state of a partial copy blocks it ([432](bug-432-purged-shard-without-rows.md)). |
| Compare loss records between voters in the same filter | An excluded voter may hold the last copy ([260](bug-260-survivor-discards-last-copy.md)), and may keep its disk if it left before the loss. |

## What stays

- **The copies of the topology** beside the data directory and the secret. Two erased voters and one old disk still form a shard, which the runbook's recovery from a last copy needs. The copies stop them if they have been replaced.
  If all three were replaced, and two hosts are installed again while the third keeps its disk, they form a second shard. That takes W lost disks, so it is outside the assumption on disks.
- **The wait of a new directory outside shard 0** for a confirmed topology ([8](bug-08-removed-shard-serves.md)), for the same reason.
- **Shard 1's call to shard 0.** `cluster init` with a one-shard file waits 2.5 s for it. With an outdated file, no `cluster-created`, and shard 1 unreachable, the command does what it was told.

## Two leads that the design removes

Both came from reading e6180f52, and neither was reproduced there.

- A voter could raise the read replica epoch from the start time of an earlier conflict. In a script, an isolated voter had a raised epoch, but no rebuild followed. The epoch is gone.
- A read replica that lost only its log forgot its loss record, and could pass for a new one. With live rows its clock still showed otherwise. The database now stores the generation.

## Seeded schedules

`OperatorScheduleTest` draws erasures, old disks, cuts, `FORCERECOVERY` and forced creations under writes. Its first version passed 300 seeds, but also a planted bug in its 10 default seeds, since
independent faults rarely lose a write. It now has a step that does.

## Cost

- A replica flushes its database when its generation changes, and when it first has data.
- A packet of a shard without a purge or loss has 8 bytes for the identity, where the record of the first start took 54. After a purge it has 62.
- A local cluster's shards form after the warm-up instead of during it.

**Tests.** `GenerationTest`, `StoredGenerationTest`, `ClusterInitEndToEndTest` and `EarlierReleaseEndToEndTest`.
