# Bug 279: a failed TLS handshake started a takeover without the voter's fence

**Found by** a model tester, by reading, and then shown on real processes.

**How it showed.** A proxy corrupted the read replica's connections to its voter, and the voter had 20% loss. With `hold_tokenless_reads=false`, the voter's read was older than the read replica's preceding one in 2,737 of 3,145 pairs. With the default, none of 566 was.

**Cause.** As in [bug 107](bug-107-takeover-without-fence.md), the read replica took the failed connection for an outage, and the voter's `HandbackFence` stayed open.

**Fix.** A failed forwarding handshake closes the fence. That left 6 of 663 pairs, and 4 of 2,198 without corruption on busy cores: any silence of the link starts a takeover, and the voter cannot notice every one.
So the order no longer rests on the fence. Whatever `hold_tokenless_reads` is, a takeover of a read without a token returns only [settled rows](bug-35-reads-without-token.md), and a voter with a read replica waits for the pending entries that may be settled elsewhere.

With the read replica's packets to the voter's client port dropped, 20% loss between regions and confidence 1, 26 of 1,541 pairs went backwards before this, and 0 of 961 after it.
The exceptions of bug 35, such as estimates, apply to a takeover that the voter does not notice.

**Tests.** `TakeoverTest.voterAnswersByQuorumAfterAFailedForwardingHandshake`, `TakeoverHoldTest` and `TokenlessReadTest.readThatAwaitsSettledEntriesIncludesARowThatAnotherCopyReturned`.

**Cost.** By reasoning, plain reads at a voter with a read replica take a quorum round trip for 1 s after a failed handshake. A client without credentials can cause one.
With `hold_tokenless_reads=false`, a takeover's read of a new row takes up to one hold longer. Such a voter's plain reads also wait for the key's unconfirmed bulk batches, and for its unconfirmed writes while another voter is silent.
