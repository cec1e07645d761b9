# Moving slots between shards

**Problem.** A slot must change shards under load with all five promises kept, no paused read, and no write delayed by a second. A shard has no leader and no
consensus. [resharding.md](resharding.md) has the other half: how a move is chosen, and how clients follow it.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Where is a step recorded? | In the topology file | A wipe loses it, and nothing orders it with watermarks. |
| | In a new stream record | Needs its own votes, incarnations, holds, firm times and recovery. |
| | **In a quorum write of a reserved key** | Chosen. All of those apply unchanged. |
| How do rows travel? | As writes of the destination | An import reaches 0.6 million rows/s, a catch-up 1.9. Versions are unique only within a shard, and `EntryTable` keys by version. |
| | The destination follows as a read replica | A second replica in each node, and every stream carries all slots. |
| | **Each member copies a snapshot from its region, and polls that donor's log** | Chosen. The rows never enter a log or the entry table, so versions cannot collide. |
| Which entries are the last? | Those that all N voters have drained | One dead voter blocks the slots. |
| | The union of what N-W+1 voters hold | Two voters compute different unions. |
| | **Those with W votes, once W voters refuse further votes** | Chosen. If one is undecided, the slots reopen and the handoff is repeated. |

Only the chosen options were built; the rates are from [results](../docs/results.md) and [catch-up-at-scale.md](catch-up-at-scale.md).

## Why it holds

`MovePhase` lists the steps. Each is a *control row* that holds the shard's whole slot table. The highest value wins, not the highest version, so any voter may repeat any step.

- **A step is true once it is written,** so it takes effect while still pending. The gate's invariant is "visible or pending", and so a read that passes the gate obeys every
  acknowledged step without waiting for one. The read path gains two volatile reads and a bit test.
- **The acknowledgement of `RELEASED` outlasts every hold and lease,** as any write's does. Only then does the destination open.
- **Commit or reopen is the one choice,** and takes Paxos over two control rows. An entry with W votes from trusted streams shows all that those voters had voted for, so the
  votes are the replies. The promise is made before the seal.
- **Streams are causal.** Each starts with the committed control rows, and gets each new one before any vote that it allowed. A replay and a snapshot start with them too.
  A quorum request names its epoch, and a peer that knows a later one does not answer.
- **Tokens.** A node does not check its own region's entry. The destination therefore raises another entry to a clock that no source member covers without the move.
- **Copies.** Only a voter with a complete copy votes for `READABLE`, and a lost disk regains its copies before it votes. The source may therefore delete at `RELEASED`.
- **Leftovers.** Each disk records the epoch of each slot's rows (`SlotManifest`), in one write with their deletion. A snapshot brings only rows of the same epoch, and
  entries stamped before the handoff are dropped.
- **Purges.** The source agrees on no bound during a move, and a pending bound counts as a pending entry. Both shards report the source's bound until the opening, and the
  destination keeps all tombstones until then. A copy that is incomplete at the opening starts again from a peer.

## What the simulation found

| Wrong guess | What happened | Fix |
| --- | --- | --- |
| A pending entry of a released slot can get votes and not be installed. | A voter that had missed two moves stamped above the second handoff; it installed and acknowledged a row that its peers had dropped. A read replica's relay also overtook the opening. | Such entries are discarded, and a batch is split (`ObsoleteEntries`). |
| A pending opening is enough for a quorum request. | The answer looked obsolete, and the read returned the old row. | The request names the committed epoch. |
| Tokens need the fence only after the opening. | A session read the last rows at the destination, and older ones at a paused source voter. | `READABLE` raises it too. |
| A member that does not own a slot may start its copy. | It had missed the slot's arrival as well, and then applied those rows on top of the copy. | It first passes a causal horizon. |
| A withheld vote delays only that write. | It also stalled the key's quorum reads, until the handoff's timeout. | A visible row gets its vote, and any other entry reopens the slots at once. |
| A donor that answers will reach the final rows. | One with an undecided entry never does, and a single dead voter then kept the slots unwritable. | Once the slots are readable, such a donor is left. |
| Another voter can take over once the first is unreachable. | With both leading voters killed, writes waited for up to 1.35 s. | Suspicion is enough: 0.85 s. |

The first five were among 24 failures in 9,000 seeds, or in the first 170; the sixth was one of the next 12,000. They also showed an older bug: at W = N, a voter that got an entry only from a read replica
did not advance its clock, and stamped a lower version. That takes a link which is slow in one direction for seconds, beside writes of few keys.

## What it could not find

RocksDB's `memtable_insert_hint_per_batch` shares one hint between a memtable's two skip lists. In a batch with a range deletion and a put, the put landed among the range
deletions, and the rows could stay. Growing and shrinking a real cluster had passed. `ReleasedSlotsTest` failed, because it measures the files.

## Costs and limits

- On real processes at 12, 70 and 62 ms, four handoffs took 331 to 374 ms from `SEALED` to `OPEN`.
- After `COMMITTED` a move cannot be undone, so its slots are unwritable while either shard lacks a quorum.
- A member whose copy is incomplete at the opening blocks its replica thread for one flush, and forwards reads of those slots until it has a peer's rows.
- A restarted member copies its snapshot again. After a crash between a deletion and its compaction, the space returns only with a later compaction.
