# The fault simulation, and the bugs that it found

## The problem

The replica's correctness rests on interleavings that real processes hit once in hours: a wipe
during a fetch, a stopped clock between two reads of it, a vote that outlives its disk. Such a
failure cannot be reproduced on a real cluster. The simulation was written from the design and the
interfaces of `core`, separately from the implementation. docs/contributing/simulation.md describes it.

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
| 8 | 21017 | `DISK_COPIES` | A donor that restarted forgot that a voter had been wiped, and its own vote then completed a quorum with the lost one. | At W >= 3, a vote counts only once its voter has echoed a time after the last new incarnation. |
| 9 | review of 8 | `DISK_COPIES` | The wiped voter's successor had a lower incarnation, and its donor had never seen the higher one. No new incarnation ever reached the coordinator. | The time is that of the last change in any peer's list of incarnations. |
| 10 | 36608 | `AVAILABILITY` | A stream overflowed. Its successor repeated only pending entries, so votes for entries that the voter held as saved were lost, and at W = N those writes timed out. The guess that the stream kept restarting was not needed to explain it. | A new stream repeats the last second's votes to their coordinator. |
| 11 | 49395 | `AVAILABILITY` | One stream stalled for 850 ms at a round trip of 235 ms and 3% loss. Inferred from the latencies: new segments had two copies, retransmissions one, and two of those were lost. | Retransmissions are repeated like new segments; see transport.md. The seed had already shifted with fixes 9 and 10, so this is unconfirmed. |
| 12 | 38846, 84160 | `AVAILABILITY` | Writes were refused "after a pause" when a link became 290 ms faster, and when a silent peer revealed a stop 1.6 s late. | A rise counts as a pause only if it exceeds the round trip and the peer was reachable. |
| 13 | review of 6 | `STALE_BOUND`, `DURABILITY` | Any round trip confirmed the local clock. A restarted peer has no offset to compare with, and a link that slows by the length of the stop hides it. | The peer's sample of the echoed packet must match its adopted report. After a new measurement, every other offset is confirmed by its own peer or discarded. |
| 14 | 13821, 15263 | `SESSIONS` | At 3 of 4, a restart moved a node's clock 1 s ahead, and one peer relied on it. Wiped, the node took a lower clock from the other two and voted below its promise. | The stream clock needs W-1 peers, not only N-W. |
| 15 | 25452 | `CERTAIN_READS` | A stalled stream's watermark, from before its sender's clock stopped, was converted with the wall clock offset from after. That looked impossible, so the midpoint of an asymmetric link was used. | The adopted wall clock offset counts too. A watermark older than the current measurement is not converted. |

The causes of bugs 6 and 7 were inferred from the traces and the code, and their seeds pass with the fixes.

### Empty peers at different times (seed 5038307 at 6fb1999)

At 3 of 4, a write is on nodes 0, 2 and 3. Nodes 0 and 2 lose their disks, and node 2 catches up from node 0, which has nothing. Node 0 then recovers from node 3, and node 3 is wiped. Node 2 asks
node 3, has now asked every peer, and votes without the write. Never more than two disks were lost at once, but the rule took "at most W-1" to hold over a whole recovery. The rule had been there from the start,
and over 700,000 seeds had missed it. `DISK_COPIES` caught it before any client could see it.

Asking every unproven peer again after each new one would move the rows again. A peer already ends its stream when it has recovered, so it is enough that the stream's watermark echoes a time after the last such catch-up: then all of them
were lost at that moment. That costs one round trip. It applies only at W >= 3, because at W = 2 no second disk can be lost beside the recovering one. `ScriptedFaultTest` has the case, and failed before the fix.

### Votes of a wiped disk (bugs 8 and 9)

At N = W = 3, node 2 holds its own vote and node 0's. Node 0 loses its disk and catches up from node
1. Node 1 restarts, forgets that, and votes. Node 2 counts three votes for an entry on two disks.
Logging incarnations would cover a crash of the donor but not an old disk. Commit 9fa3223 instead
requires each voter to outlive the last new incarnation.

A model that had not written that commit reviewed it. The argument: a wiped node asks at least N-W+1 peers, so one
of the other W-1 voters is its donor. That donor either voted first, and passed the entry on, or
lists the successor in the packet with its vote, or has restarted, which the dead voter cannot
outlive. At W = 2 every peer is a donor, the counting replica included.

**Verdict: right for the restart, but incomplete.** Listing the successor voids nothing if its
incarnation is the lower one. No clock step is needed for that: a restart takes its incarnation from
the 1 s clock reservation, so a wipe within the next second gets a lower one. A script failed at the
first attempt (bug 9), after 102,000 seeds had missed it. In both cases the donor's list changes after
the old voter has ended, so one rule now covers both, with no change to the packets. Cost, at W >= 3
only: after a restart, votes wait until the lists have settled and one more round trip has passed.
That was not measured. `VoteCountingTest` has a script for each case.

### Stopped clocks (bugs 6, 13 and 15)

The fix of bug 6 left a case: a wall clock that is S ahead hides a stop of length S from a new
connection. Commit 9fa3223 treats every unconfirmed connection as unproven.

**Verdict: that case is closed, but the confirmation was unsound.** It assumed that a round trip
reveals a stop. Two scripts in `StoppedClockTest` showed stale reads or versions out of order at N = 3,
W = 2 (bug 13), one of them with default settings.

| Option | Why not, or why |
| --- | --- |
| Wait 1 s, until old claims expire | Every new connection would read by quorum for that second, in a failover too. |
| Require the round trip to be no longer than usual | The peer's wait for its next heartbeat is part of it, so a stop shorter than a heartbeat stays hidden. |
| Send the peer's sample of the echoed packet (chosen) | A stop and a slower link both lower it, so neither hides the other. It costs 8 bytes per heartbeat. |

The first two were not built.

### Clocks that stop together (bugs 16 and 17)

A peer whose clock stopped for the same time confirms wrongly, as when one host suspends two machines.
That was known by reasoning only; no seed had shown it. Scripts in `StoppedClockTest` now do, with
clients that send their clocks.

| # | Script | Without the fix |
| --- | --- | --- |
| 16 | At 3 of 5, two or three nodes stop for 1 s, and two of them are cut off from the rest. The silent peers' last watermarks have not expired on the stopped clocks. | With two stopped, 172 stale reads at confidence 1 and 11 versions out of order; with three, 4 stale reads |
| 17 | At 2 of 3, nodes 1 and 2 stop and no longer hear node 0. Node 1 votes 50 ms after waking, before it reports the silence. By node 0's offset the vote matured long ago, so the hold is skipped. | 4 stale reads at confidence 1, for one of eight vote times |

The script of bug 17 passed at first: a packet in flight during a joint stop arrives in no time, and
that reveals the stop. It takes a link under 2 ms, or the loss of those packets.

| Option for bug 16 | Why not, or why |
| --- | --- |
| N-W peers must confirm | Three stopped nodes of five still confirm each other. |
| Every peer must confirm, or be silent for 1 s | A failover would read by quorum for that second. |
| Wait until the other peers' watermarks have expired (chosen) | A dead peer's have expired already. With all peers up, a new connection reads by quorum for one to two hold margins longer (by reasoning, 12 to 24 ms). |

The first two were not built. For bug 17, a vote in a packet that is over 2 ms late now matures that
much later, since a late packet and a stopped sender look the same. All N votes still end the hold.
What remains, by reasoning only: a joint stop, together with a link that slows by exactly its length.

## Failures that were the simulation's own

- **Endless snapshots (seed 48).** The model truncated the donor's log during a snapshot. The real
  log is pinned meanwhile, and now the model's is too.
- **A killed thread ran on (seeds 724, 2952).** After a reboot it saw the new monotonic origin and
  looped on timers. It is now unwound at its preemption point.
- **Loss grew with the packet rate (seed 1713).** Any packet could start a 10 ms burst, so "3%" was
  far more under load, and half of the requests failed. Bursts now start at random times, with the
  stated mean. How the replica behaves at sustained heavy loss is checked for safety only.

- **A throttle outlasted its fault (seed 48941).** Two overlapping throttles delayed one flush until
  1.3 s after both had ended, and the availability check called the node healthy after 1 s. A request
  is now eligible only once that delay is over. One throttle is at most 1 s, so nothing changes
  without an overlap. No independent review has confirmed this one yet.
- **A count that included noise.** `slowDiskRefusesWritesThatWouldMissTheirDeadline` allowed 69 timeouts,
  and an unrelated change gave 73. Over eight seeds, 44 to 58 were writes sent before the first slow
  flush ended, and 12 to 23 were outside the slow period or on other nodes, where 1% of requests
  have a short deadline. The test now allows none at the slow node after that flush. This awaits an
  independent review too.

A model that had not written the first three checked them. None changed a check or a limit.

| Correction | Evidence | Verdict |
| --- | --- | --- |
| Log pin | The real donor pins its log for each snapshot range, for 30 s; the model pins for 1 s, and both lose the pin at a restart. With the pin removed, 5,000 seeds gave 140 `RECOVERY` failures, one `AVAILABILITY` and none of safety. | As strict. Not modelled: the real pin yields at 16 times the retention. |
| Killed threads | Read, not run: a process is killed only while its thread is at a preemption point or between tasks, and core catches no exception that could stop the unwinding. The batch in flight is still settled at random. | As strict. Only steps that no killed process can take are gone. |
| Burst loss | The mean is now p/(1+p), 2.9% for 3%. With the old model put back, 5,000 seeds passed every check. | The network is milder than before, and matches the documented loss. The old one now finds nothing more. |

## Planted bugs

The first generator left four bugs alive after 1,000 seeds:

| Survivor | Why | Change |
| --- | --- | --- |
| `empty-node-answers` | Every session had visited another region, so its token made the read wait anyway. | Some sessions use one node only. |
| `empty-node-answers-quorum-reads`, `superseded-votes-count` | They need two or three particular partitions in a row, with a wipe between. | The pattern of shifting partitions. |
| `hold-forgotten-across-restart` | It needs a restart that is shorter than the hold, while the coordinator holds nothing for the reader. | The pattern of quick restarts beside degraded links, and hold margins of 200 ms. |

Bugs 9 and 13 came from reading the code, after 102,000 seeds had missed them. So the generator got
targeted patterns, on top of its independent faults. Their first 36,000 seeds found bugs 14 and 15.

`simulation/run-planted-bugs` catches all 44 bugs: at commit 5364574, 31 by seeds, counted from seed 0,
and one by a traffic scenario; at f6922f9, 12 by tests. There `hold-forgotten-across-restart` first
survived, since changes to the write path had moved its script's timing. Eight of ten crash times
catch it, and the script now has four.

| Bug | Seeds needed | Check |
| --- | --- | --- |
| `vote-before-flush` | 2 | `DISK_COPIES` |
| `visible-before-saved` | 1 | `DISK_COPIES` |
| `clock-read-before-the-request` | 2 | `STALE_BOUND` |
| `value-read-before-the-watermark` | 81 | `STALE_BOUND` |
| `watermark-counts-by-arrival-time` | 2 | `STALE_BOUND` |
| `watermark-overtakes-its-entries` | 2 | `STALE_BOUND` |
| `pending-entries-do-not-gate` | 1 | `STALE_BOUND` |
| `gate-opens-before-the-row-is-installed` | 1,480 | `STALE_BOUND` |
| `reads-wait-for-later-entries` | 64 | `AVAILABILITY` |
| `one-stream-too-few` | 12 | `STALE_BOUND` |
| `peer-vote-matures-at-once` | 4 | `STALE_BOUND` |
| `coordinator-vote-matures-at-once` | 15 | `STALE_BOUND` |
| `new-stream-trusted-without-its-rows` | 40 | `SESSIONS` |
| `new-stream-omits-pending-entries` | 15 | `CERTAIN_READS` |
| `empty-node-answers` | 16 | `SESSIONS` |
| `empty-node-answers-quorum-reads` | 252 | `STALE_BOUND` |
| `old-disk-trusted` | 1 | `DISK_COPIES` |
| `empty-peer-counts-as-a-donor` | 3 | `DISK_COPIES` |
| `pending-entries-dropped-at-restart` | 3 | `DISK_COPIES` |
| `session-token-ignored` | 1 | `SESSIONS` |
| `session-ignores-pending-entries` | 1 | `SESSIONS` |
| `quorum-read-ignores-pending-entries` | 19 | `SESSIONS` |
| `quorum-read-shared-after-it-started` | 112 | `SESSIONS` |
| `client-clock-ignored` | 726 | `STALE_BOUND` |
| `fetch-served-by-a-later-incarnation` | 6,573 | `CONVERGENCE` |
| `watermark-from-before-a-stop-converted` | 6,250 | `STALE_BOUND` |
| `symmetric-links-assumed` | 64 | `STALE_BOUND` |
| `version-below-an-acknowledged-write` | 357 | `DURABILITY` |
| `deletes-not-caught-up` | 1 | `DISK_COPIES` |
| `estimator-accepts-everything` | 997 | `STALE_BOUND` |
| `held-horizon-for-unheld-keys` | over 20,000; the traffic scenario catches it | `CERTAIN_READS` |
| `adaptive-hold-not-applied` | 16 | `STALE_BOUND` |

For the others the script runs a test and says so. Their seed counts are from single searches at
earlier commits. "Over" means that the search ended there without a failure.

| Bug | Test | Seeds needed |
| --- | --- | --- |
| `hold-forgotten-across-restart` | `ScriptedFaultTest` | 14,830 before the targeted patterns; over 5,000 with them |
| `superseded-votes-count` | `VoteCountingTest` | 1,480 |
| `donor-forgets-a-wipe` | `VoteCountingTest` | 272 |
| `lower-incarnation-after-a-wipe` | `VoteCountingTest` | 10,332 |
| `votes-lost-with-their-stream` | `VoteCountingTest` | over 5,000 |
| `new-connection-trusted` | `StoppedClockTest` | 3,214 |
| `any-round-trip-confirms-the-clock` | `StoppedClockTest` | over 5,000 |
| `silent-peers-watermark-outlives-a-joint-stop` | `StoppedClockTest` | over 100,000 |
| `late-vote-converted-with-the-old-offset` | `StoppedClockTest` | over 100,000 |
| `stale-offset-kept-after-a-new-measurement` | `ClockConfirmationTest` | over 5,000 |
| `clock-promise-lost-with-a-disk` | `ScriptedFaultTest` | over 12,000 |
| `wall-offset-from-after-a-stop` | `PeerClockTest` | over 20,000 |

The pattern of restarts of a reader's only voter was meant for `hold-forgotten-across-restart`, and did
not help. The likely reason: a quick restart moves shard time ahead by its reservation, which delays
the coordinator's own votes for 500 ms, so only writes stamped during the outage are exposed. Three
of the new scripts passed at first with their bug planted. One got a longer partition, one was
dropped, and one bug got a unit test.

| Trap in the design | Planted bugs |
| --- | --- |
| The clock after the request, the watermark before the value | `clock-read-before-the-request`, `value-read-before-the-watermark` |
| A watermark counts by its send time | `watermark-counts-by-arrival-time` |
| Only once its entries are visible or waited for | `watermark-overtakes-its-entries`, `pending-entries-do-not-gate`, `gate-opens-before-the-row-is-installed` |
| Wait only for entries pending at that watermark | `reads-wait-for-later-entries` |
| Every vote matures, across restarts too | `peer-vote-matures-at-once`, `coordinator-vote-matures-at-once`, `hold-forgotten-across-restart` |
| A superseded incarnation's votes are void | `superseded-votes-count`, `donor-forgets-a-wipe`, `lower-incarnation-after-a-wipe` |
| A new stream needs the sender's whole state | `new-stream-trusted-without-its-rows`, `new-stream-omits-pending-entries` |
| A vote before fsync, an empty node that answers, an ignored token | `vote-before-flush`, `empty-node-answers`, `session-token-ignored` |

## Runs

The first run was on a busy 32-core machine, the others on virtual machines of 8 cores, whose speeds
differed by a factor of two.

| Source | Seeds | Failures |
| --- | --- | --- |
| Bugs 1 to 6 fixed | 25,000 to 30,000 | Bugs 7 and 8 |
| fbdfb9d | 102,000 | Bugs 10 and 11, and the throttle |
| Bugs 9 and 10 fixed | 102,000 | Two of bug 12 |
| Bugs 12 and 13 fixed | 102,000 | None |
| With targeted patterns | 36,000 | Two of bug 14, and bug 15 |
| Bugs 14 and 15 fixed | 68,000 | None |
| d476acc | 75,000 | None |
| 3a09379 | 180,000 | None |
| eb548d4 | 100,000 | None |
| 9980954 | 15,000 | None |
| 5364574 | 100,000 | None |
| 1b6db49 | 24,000 | None |
| 6fb1999 | 60,000 | Seed 5038307: empty peers at different times |
| 86383eb | 100,000 from 6000000; 1,651 with a whole window and all paths | None |

The run at 5364574 covered `./currant simulate --seed 3000000 --count 100000`, seeds that had never run, with
`CURRANT_JAVA_OPTIONS=-XX:+UseParallelGC`. It was split over three machines, and took 1,185 s of 8
threads in sum.

| Measure | Value |
| --- | --- |
| Seeds within the timing assumption | 76,093 |
| Seeds with a whole window and all three paths | 1,729 |
| Simulated seconds; faults drawn | 598,705; 1,078,808 |
| Acknowledged writes | 40,827,637 |
| Reads by watermark, estimate and quorum | 467,608,906; 59,453,976; 124,287,180 |
| Worst window | 9% of its stale budget |
| Requests to a healthy quorum | 273,174,116, of which 14 failed |

## A forgotten batch

At b619eda, seeds 8032941 and 8038736 of 100,000 from 8000000 failed `AVAILABILITY`; the first also fails at b2ee76f. A recovering node repeated an old pending batch to a replica that had saved and
forgotten it. That replica voted again, and sent the third one only a reference. The third had forgotten the batch too, knew its staging id as resolved, and said nothing. So the batch gated reads until the
recovering node could vote. The third replica now answers that it is saved (4a4dacb, `BatchReferenceTest`). The same 100,000 seeds then pass, 1,630 with a whole window and all paths.

`slewed-clock-not-charged` survived its test at that commit: its one seed no longer hit the fault. With six seeds the test catches it again.

## Planted bugs after leases and read replicas

Five bugs with a named test had stopped failing it. Two were masked by new code that gives the same protection: a read replica's inherited promise also holds a restarted voter's votes,
and the charge for a fallen report also covers a slowed link. Their substitutions now remove both. One substitution matched two lines, and one had silently moved to another line with the same text.
The fifth test needed a slower disk to provoke its bug, and now runs with three flush times.

## Planted bugs after the fixes of 9bc03b84's bugs

At 9c863e47, nine of the 156 bugs survived their named tests.

| Cause | Bugs | Change |
| --- | --- | --- |
| A restarted voter now votes only once it hears W-1 peers, so by reading the scripts no longer reached their fault. | `donor-forgets-a-wipe`, `lower-incarnation-after-a-wipe`, `clock-promise-lost-with-a-disk`, `disk-claims-a-clock-that-no-peer-reached` | Scripts with four voters, or with suspended peers |
| The topology's completed moves are a second guard, or the timing had shifted. | `move-pending-steps-are-ignored`, `move-quorum-answer-for-an-old-map`, `move-vote-under-an-old-map-counts` | One node keeps its old topology. |
| Chance | `replayed-entry-below-the-purge-bound`, `one-peer-confirms-the-clock-for-all` | No voluntary snapshot; a gap in which the peers are suspected |

Fifteen more got a named test, since seeds caught them late or not within the search. `repeated-vote-gets-a-later-firm-time` and the two `move-final-rows` bugs survived 300 fitting seeds; their tests check the guard itself, and not a wrong answer.

All 156 were then caught, at 1eeeff4d or later. Four ran through `run-planted-bugs`. For speed, the others ran through a throwaway driver with the same substitutions, which called the tests without Maven and skipped seeds without the feature.

| Commit | Fresh seeds | Failures |
| --- | --- | --- |
| 25933907 | 2,000 from 9200000 | None |
| d4037970 | 2,000 from 9300000 | None |
| 864061ed | 1,800 from 9400000 | 9400981: [bug 184](bug-184-isolated-read-stops-waiting.md) |

The promise check caught its four planted bugs, once each. The source that keeps its rows showed as unequal digests. Without the bugs, the same phases had no wrong answer;
`moves-purge` had 1,168 late replies, at a load average of about 100.
