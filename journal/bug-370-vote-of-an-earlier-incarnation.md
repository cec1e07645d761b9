# Bug 370: a read skipped a write that a restarted voter had voted for

**Found by** a model's review of the fix of [bug 341](bug-341-read-waits-for-a-withheld-vote.md), and confirmed in a scripted simulation. It is older than that fix, which made it reachable with two streams cut.

**How it showed.** At N = 5 and W = 3, a write was acknowledged, and one of its voters restarted before it learned of the commit. A handoff kept that voter and the reader from voting again. The reader then got the other two votes, and a read at confidence 1 returned the previous value.

**Cause.** A pending entry gates no read while the streams that lack its vote have current watermarks. The vote of an earlier incarnation is in none of them. `voidVotes` allowed for that, but only for the entries that were pending when the restart became known.

**Fix.** An entry that a stream lists without a vote gates every read. The head of a restarted voter's stream lists all of its pending entries, and precedes its watermarks. `SessionBound` already had such a rule.

**Test.** `RestartedVoterGateTest`.

**Cost** (reasoned). After a stream reopens, reads of such a key wait for the commit. During a handoff they can get `DEADLINE`.
