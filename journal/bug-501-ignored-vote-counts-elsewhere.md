# Bug 501: a session went backwards, because a vote that one replica ignored counted at another

**Found by** the simulation: the scenario of seed 7424 fails under the run seeds 20, 106 and 217. It is recorded as `scenarios/7424.json`.

## How it showed

A session read a new version at one read replica, and 6 ms later the previous version at another. The trace of that one entry, under run seed 20:

| ms | event |
| --- | --- |
| 1,332 | Voter 2 of a move's destination stamps the entry. Only the read replicas receive it, with that vote. |
| 2,459 | A read replica relays it to voter 1, which has just left a partition and has not yet committed the move's `OPEN`. Voter 1 votes. |
| 2,465 | Both read replicas ignore that vote, because it precedes `OPEN` in voter 1's stream. |
| 2,469 | Voter 1 has caught up, and reports the same vote in a quorum reply. The first read replica counts it, and returns the entry. |
| 2,476 | The second read replica finds the session's token covered, and returns the old row. |

## Cause

A replica ignores the vote of a voter that has missed a move of the entry's slot, since that voter discards the entry when it learns of the slot's release.
But the voter keeps the entry and its vote if it never sees a release: when the slot arrives for the first time, or when a new stream brings only the last step.

`SessionBound` assumes that a vote which a pending entry lacks has not been cast yet, and so lies above its voter's last watermark. For an ignored vote that is false.

The first guesses were wrong: the read replica's token, and the wait for the highest pending entry. Printing every record of the one version showed a vote that arrived and left no mark.
Read replicas are not needed either. The scripted test shows it with three voters, of which one has a stalled disk.

## Fix

An entry with an ignored vote is treated as one that may already be committed: every session above its stamp waits for it, and so does every read above confidence 0.

| rejected by reasoning | why |
| --- | --- |
| A voter withholds its vote until it has committed the opening. | A voter that has missed both a release and a return believes that it owns the slot. |
| Each vote carries the epoch in which it was cast, and is ignored everywhere. | The voter must then find and cast those votes again, also after a restart. |

## The same mistake elsewhere

Every rule that reasons from a missing vote was read again.

| rule | result |
| --- | --- |
| The gate of an entry without a local vote (`EntryTable`, `ReadReplicaGates`) | The same mistake, for reads at confidence 1. The same fix covers it. |
| The epoch by which a quorum reply's vote is judged | The opposite mistake: [bug 680](bug-680-delayed-reply-restores-vote.md). |
| Votes that are not countable after an incarnation change | They stay in the mask, which both rules check. |
| Void votes | They advance all gates, and the voter's new stream starts above the entry. |
| Rows of a discarded batch | They were already excluded. |

## Test

`OldSlotMapVoteTest.sessionWaitsForAnEntryWhoseIgnoredVoteCountsAtAnotherReplica` and `certainReadWaitsForAnEntryWithAnIgnoredVote`, each with a planted bug.
With only this fix and that of bug 680 applied to e6180f52, the recorded scenario passes under the run seeds 1 to 300.

## Cost

By reasoning, reads of such an entry's key wait until one more voter has voted.
