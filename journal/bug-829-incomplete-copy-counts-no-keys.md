# Bug 829: `DBSIZE` omitted moved slots whose copy was incomplete

**Found by** about one in 500 runs with raw clients, once they counted the keys at every node after each change of the topology. **Fixed.** It is the remainder of [bug 621](bug-621-count-during-handoff.md).

**How it showed.** A voter of a move's destination replied 0, after the source had released the slots and a peer had opened them.

**Cause.** The node counted the slots that it owns or can read. It did not know of the opening yet, and its own copy was incomplete.

**Fix.** A destination also includes the slots whose handoff the source has committed. It replies `UNAVAILABLE` until it can read them.

**Test.** `RequestFaultTest.destinationWithAnIncompleteCopyOmitsNoReleasedSlotFromItsCount`.
