# The fault simulation, and the bugs that it found

## The problem

The replica's correctness rests on interleavings that real processes hit once in hours: a wipe
during a fetch, a stopped clock between two reads of it, a vote that outlives its disk. Such a
failure cannot be reproduced on a real cluster. The simulation was written from the design and the
interfaces of `core`, separately from the implementation. docs/simulation.md describes it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to pause a thread inside a task | Each call into the environment may run the event queue recursively until the pause ends. | Pauses between tasks only cannot separate a row read from the gate read; two planted bugs need that. Real threads with a baton would cost a context switch per event. Neither was built. |
| How to check durability | Count copies on the disks at each acknowledgement, read and catch-up. | Final reads alone see a missing copy only if the other copies are destroyed too. Bugs 1 and 5 lost no data in their seeds. |
| How to make staleness visible | Read in another region 1 ns after an acknowledgement; let tokens move with no delay. | A client that travels over a link arrives after the write does. |
| Size of a seed | About 6 simulated seconds at low load; 3% of seeds have 170,000 to 260,000 reads. | A whole window in every seed: such seeds took 2 to 5 s of CPU, against a mean of 0.09 to 0.11 s. |

## Bugs in the replica

A seed names a run only for the source of its day; each fix changes later timing.

| # | Seed | Check | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 40 | `DISK_COPIES` | A node with an old disk began to vote while the rows that it had fetched were only in memory. A crash then, and a wipe of the donor, would lose a saved write. | It votes only after a batch that is marked complete is durable. |
| 2 | 26 | `RECOVERY` | An entry stayed pending for ever, and blocked reads of its key, on a replica that could no longer collect W votes, while its peers held it as saved and had no reason to say so. | A replica tells each peer that reported an entry as pending once it is saved, and repeats its pending entries to a donor after a fetch. |
| 3 | 975 | `RECOVERY` | A donor that had imported a snapshot but not finished its own fetch had a replay floor above its `visibleThrough`. No snapshot from it could be followed by a replay, so two such nodes copied from each other without end. | A chunk notes the greater of the two. The real donor needed the same change. |
| 4 | 3307 | none: the seed did not end | Replayed rows were logged again. Without a quorum `visibleThrough` stands still, so replicas that fetched from each other doubled their logs with each fetch. | A replica skips the versions that it has already fetched, up to 150,000 of them. |
| 5 | 14257 | `DISK_COPIES` | A donor was wiped between its last packet and the fetch. The empty successor served the fetch, which counted for the complete predecessor. | A fetch counts only after a watermark of the same incarnation echoes a later time. |
| 6 | 17322, 18528 | `CERTAIN_READS`, `DURABILITY` | The monotonic clock stopped and the wall clock did not. A connection's first request took its baseline from a wall offset read after the freeze, or from itself, and so measured no lost time. | The wall offset counts only after a round trip to the peers. A client that disagrees with it gets quorum reads until a round trip confirms its own baseline. |
| 7 | 27351 | `EXCEPTION` | Two successive processes on empty disks both answered a peer's higher incarnation by adding 1, so their streams were spliced into one. | The step is random. |
| 8 | 21017 | `DISK_COPIES` | **Open.** See below. | |

Bug 8, at N = W = 3: node 2 holds its own vote and node 0's. Node 0 loses its disk and catches up
from node 1, which learns its new incarnation. Node 1 restarts on an old disk, forgets that, catches
up from node 2 and votes. Node 2 has not heard of the new node 0, counts three votes, and exposes an
entry that is on two disks. The voiding of superseded votes rests on incarnations that are kept in
memory only. At W = 2 the voter that completes a quorum cannot be a third node, so the case needs
W >= 3. Logging the incarnations before a donor serves would cover a crash; an old disk also needs
its recovery to hear from enough peers that know them. Neither is built.

The causes of bugs 6 and 7 were inferred from the traces and the code, and their seeds pass with the fixes. Bug 6
leaves one known case: the node's wall clock is S ahead, stops with the monotonic clock, and a
connection's first request is sent within twice the clock error of S into the freeze. Treating every
unconfirmed connection as unproven closes it, and costs quorum reads in the first round trip of every
connection. That was not measured.

## Failures that were the simulation's own

- **Endless snapshots (seed 48).** The model truncated the donor's log during a snapshot. The real
  log is pinned meanwhile, and now the model's is too.
- **A killed thread ran on (seeds 724, 2952).** After a reboot it saw the new monotonic origin and
  looped on timers. It is now unwound at its preemption point.
- **Loss grew with the packet rate (seed 1713).** Any packet could start a 10 ms burst, so "3%" was
  far more under load, and half of the requests failed. Bursts now start at random times, with the
  stated mean. How the replica behaves at sustained heavy loss is checked for safety only.

## Planted bugs

The first generator left four bugs alive after 1,000 seeds:

| Survivor | Why | Change |
| --- | --- | --- |
| `empty-node-answers` | Every session had visited another region, so its token made the read wait anyway. | Some sessions use one node only. |
| `empty-node-answers-quorum-reads`, `superseded-votes-count` | They need two or three particular partitions in a row, with a wipe between. | The pattern of shifting partitions. |
| `hold-forgotten-across-restart` | It needs a restart that is shorter than the hold, while the coordinator holds nothing for the reader. | The pattern of quick restarts beside degraded links, and hold margins of 200 ms. |

`simulation/run-planted-bugs` tries seeds from 0, so a bug needed one more seed than the number shown.

| Bug | First failing seed | Check |
| --- | --- | --- |
| `vote-before-flush` | 2 | `DISK_COPIES` |
| `visible-before-saved` | 0 | `DISK_COPIES` |
| `clock-read-before-the-request` | 1 | `STALE_BOUND` |
| `value-read-before-the-watermark` | 99 | `STALE_BOUND` |
| `watermark-counts-by-arrival-time` | 1 | `STALE_BOUND` |
| `watermark-overtakes-its-entries` | 6 | `STALE_BOUND` |
| `pending-entries-do-not-gate` | 0 | `STALE_BOUND` |
| `gate-opens-before-the-row-is-installed` | 196 | `STALE_BOUND` |
| `reads-wait-for-later-entries` | 224 | `AVAILABILITY` |
| `one-stream-too-few` | 22 | `STALE_BOUND` |
| `peer-vote-matures-at-once` | 5 | `STALE_BOUND` |
| `coordinator-vote-matures-at-once` | 12 | `CERTAIN_READS` |
| `hold-forgotten-across-restart` | none of 3,000; the script `holdOutlivesAQuickRestartOfItsVoter` catches it | `STALE_BOUND` |
| `superseded-votes-count` | 810 | `DISK_COPIES` |
| `new-stream-trusted-without-its-rows` | 1 | `STALE_BOUND` |
| `new-stream-omits-pending-entries` | 21 | `CERTAIN_READS` |
| `empty-node-answers` | 20 | `SESSIONS` |
| `empty-node-answers-quorum-reads` | 503 | `CERTAIN_READS` |
| `old-disk-trusted` | 2 | `DISK_COPIES` |
| `empty-peer-counts-as-a-donor` | 2 | `DISK_COPIES` |
| `pending-entries-dropped-at-restart` | 2 | `DISK_COPIES` |
| `session-token-ignored` | 0 | `SESSIONS` |
| `session-ignores-pending-entries` | 0 | `SESSIONS` |
| `quorum-read-ignores-pending-entries` | 1015 | `SESSIONS` |
| `quorum-read-shared-after-it-started` | 8 | `CERTAIN_READS` |
| `client-clock-ignored` | 494 | `STALE_BOUND` |
| `fetch-served-by-a-later-incarnation` | 14257, as bug 5; a later search was cut short | `DISK_COPIES` |
| `symmetric-links-assumed` | 129 | `DURABILITY` |
| `version-below-an-acknowledged-write` | 15 | `DURABILITY` |
| `deletes-not-caught-up` | 2 | `DISK_COPIES` |
| `estimator-accepts-everything` | 674 | `STALE_BOUND` |
| `held-horizon-for-unheld-keys` | 427, before the fixes of bugs 5 and 6; a later search was cut short | `STALE_BOUND` |
| `adaptive-hold-not-applied` | 15 | `STALE_BOUND` |

Random seeds rarely catch `hold-forgotten-across-restart`. The likely reason: a quick restart moves
shard time ahead by its reservation, which delays the coordinator's own votes for 500 ms, so only
writes stamped during the outage are exposed.

## Runs

With bugs 1 to 6 fixed, `./currant simulate --count 40000 --threads 12` finished between 25,000 and 30,000
seeds in 420 s on a 32-core machine with a load average of 80 to 120, and was stopped there. Two
seeds failed: bugs 7 and 8.
