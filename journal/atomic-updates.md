# Atomic updates in the core

## The problem

A flash sale that read a stock and wrote it back sold 25,000 units of 1,000. Updates had to be linearizable beside leaderless plain writes, with any clocks, while reads stay local.
[Architecture](../docs/architecture.md#atomic-updates) states the rules. They began as a model of one key, without unflushed state, the read gate, moves or read replicas.

## Where the code departs from the model

| Question | The model | The code, and why |
| --- | --- | --- |
| Who is the sequencer? | The first live voter of a fixed order, with forwarding through a peer | The live voter with the lowest sum of round trips. A cut link, a slow disk or a recovery adds a penalty, so a fully connected voter takes over and nothing is relayed. |
| How is a batch stamped? | At the current clock, after a quorum read | As a write, through `FloorWait`, admission and `CommitWait`. Only an update that would change nothing makes a quorum read. |
| When does a vote count as withheld? | At arrival | By the order in which entry and reservation were queued for the log. Otherwise a key's next reservation withholds its previous result in the same flush. |
| What shows that an entry is superseded? | The row | A table of the keys that were reserved in the last 1.8 s. Only older entries, and those from before a start, load their rows. |
| Who discards? | Every voter, when a result commits | A voter that has not voted; it tells the others, which follow once they have a higher row. A write that already has W votes is still acknowledged. |
| When does a plain row end a reservation? | After 250 ms | Once it is settled, too. A lower entry could otherwise take effect first, and a plain read could return it before the result that missed it (reasoned). |
| When is a key rewritten? | After 250 ms | Then only if a vote is withheld, and otherwise after 3 s. On slow disks, each rewrite would cause the next (reasoned). A voter that does not serve yet may rewrite, or a restarted shard would never serve. |
| When does a reply leave? | At the acknowledgement | One link delay before it, once the result is committed. The receiving voter waits for the end of the hold, and for the row, which its sessions need. |
| Who retries? | The client | Also the voter that forwards, so that a sequencer's death fails no update at the others. |

## Figures

`FlashSaleUpdateTest`: one key, virtual time, round trips of 12, 70 and 62 ms, 1% loss, one run each. Code takes no time there, and the shard has no plain readers, which add about 15 ms to a write.

| Case | Updates/s | p50 in a / b / c, ms | Longest time without a reply, ms |
| --- | --- | --- | --- |
| Healthy | 20,000 | 170 / 161 / 195 | |
| a dies | 2,000 | - / 270 / 323 | 71 |
| b, the sequencer, dies | 2,000 | 302 / - / 362 | 429 |
| c dies | 2,000 | 121 / 113 / - | 57 |

No update failed in these runs, or with any one link cut. Nor did any of 1,000 plain writes a second of the same key.

## What went wrong on the way

- **A penalty for every silent peer.** The survivors notice a death at different times, so each took the other for the sequencer. The death of c then stopped replies for 433 ms, and that of b gave `UNKNOWN`. Now only a voter that others still hear counts.
- **Receipts came only from their sequencer.** Behind a cut link, a voter got the results through the third voter but not their receipts, and its retries got `UNKNOWN`. That voter now relays them.
- **1,500 seeds passed without sending an update.** A wrapper of the simulated request dropped the update, which became a plain write. Only the planted bugs showed that, by surviving. `UpdateCheck` now refuses an update without an observation.
- **A restarted voter's watermark was taken to follow its repeated votes.** It can now withhold them for longer. A plain read at the coordinator then skipped an own pending result that the voter's earlier incarnation had committed and returned (seed 78, at 2 of 2). A new incarnation now marks the pending entries as uncovered.
- **Forwarded updates overflowed a small stream buffer,** and their retries did so again (seed 773). They may now fill an eighth of it.
- **One slow region stopped all updates** (bug 902, found by a model tester). An attempt's time limit and the sequencer's wait both used the longest round trip. The first now uses that to the sequencer or the quorum, and the second is capped.
- **Nothing limited the rows that the sequencer held.** A pipeline on 500 keys of 1 MB loaded them all. Loads now wait above 32 MiB.

## Not done

`MAXVERSION` still uses [light reservations](key-reservations.md) and their wait of one second. A backfill's low version cannot be a result, so they could not be deleted anyway.
The import's wait of 20 s covers its unconditional first attempts, which no conditional resend can stop.
