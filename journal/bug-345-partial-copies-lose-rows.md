# Bug 345: two partial copies of a move lost rows that only one held

**Found by** a model's reading of the fix of [bug 208](bug-208-refused-peer-copy.md), and confirmed in a scripted simulation with constructed copies. No sequence of faults has produced them, and it takes the loss of all W complete copies.

**How it showed.** After the release, two destination voters each had one slot complete, under different loss sequences, and the third had an empty disk. The row of one slot was then deleted from its only disk.

**Cause.** A member that changed the loss sequence of its copy deleted all of it, including the complete slots.

**Fix.** Taking the sequence of a peer or of the commit restarts only incomplete slots, and only those are then fetched from the source. Each slot's mark already had its own sequence, so no format changes. The whole copy is still deleted for a source voter of another sequence, which is followed only before `READABLE` is committed.

**Failed attempt.** Keeping the complete slots only until a source voter answered. That voter released the slots before it had sent them.

**Test.** `PartialCopiesTest`.

**Cost** (reasoned). In this case, slots can date from both sides of the source's forced recovery.

**Later.** The second fix of [bug 199](bug-199-destination-keeps-lost-writes.md) replaced this one: a copy now counts only for a commit of its own sequence.
