# 117: a FORCERECOVERY that no peer heard discarded the last copy of later writes

**Found by** the model tester who checked the fix of [105](bug-105-returned-voter.md), of which it was a regression. A node that was cut off accepted the command. Its peers, unaware,
acknowledged writes, and one lost its disk. The record then set aside the other, and 100 of 100 writes were lost.

**Cause.** The forced voter wrote the `LossRecord` alone, and counted a stream that was synchronized long before.

**First fix, incomplete.** It needed a fresh round trip, and a voter that had served since kept its disk. The simulation then showed three failures, with a forced, b asked and c missing:

- a is cut off just after its record. c returns, and b fetches the lost write from it. b and c serve it, and a never gets it: a stream does not carry fetched rows.
- c is only cut off from a. It is set aside although b hears it.
- The command waits at an isolated a, while b and c acknowledge a write. b loses its disk, and a goes ahead with the empty b.

**Fix.** The asked voters agree on the record (`ForcedRecovery`, `LossAgreement`).

1. The forced voter takes a cutoff clock, resets its incoming streams, catches up on the new ones, and flushes.
2. It logs a `LossProposal`, which every packet carries.
3. An asked voter rejects it if it has heard an excluded voter, fetched from one, repaired a row or restarted since the cutoff. The forced voter then tries again. Otherwise the proposer has all its rows, so it logs the proposal and ignores the excluded voters.
4. The record takes effect when all have accepted. Only then does the forced voter vote, or anyone discard a disk.

The command expires if a peer later starts with an unproven disk. Anti-entropy takes no rows from a donor that has not passed the cutoff.

The first fix had rejected agreement because a vanished proposer would block the others. It does not if the proposer accepts first: any voter can finish the rest. With three voters, b's acceptance is the decision.
With four or five, an asked voter that vanishes undecided blocks those that accepted. A second `FORCERECOVERY` withdraws the proposal, and the next record gets a higher sequence.
Should the withdrawn record surface after all, a voter that has served since keeps its disk, as in the first fix.

**A hole in that fix.** Its model tester sent the command during a long catch-up, killed b, and let c return. a and c then excluded b, which had the only copy of 100 writes. A command now never excludes a voter that the node has heard since, nor any if it heard no write quorum at that time (`overrideExcludesOnlyAVoterThatWasMissingAtTheCommand`).

**Rejected.** A fence with a timeout: the proposer can decide at any moment, so its record can still arrive after the others have moved on.

**Tests.** `ForcedRecoveryTest` injects cuts and crashes during the recovery, at 2 of 3 and 3 of 5; the three cases above fail without the fix. It also covers two concurrent commands, and two with different peers. A one-time run of 600 random schedules of cuts, crashes and commands passed. `LateLossRecordTest` covers the withdrawn record.

**Cost** (reasoned). About three more round trips and flushes in a forced recovery, and 30 more bytes in each packet of a shard that has had one. The command has no effect while an asked voter hears the missing one.
