# Bug 279: a failed TLS handshake started a takeover without the voter's fence

**Found by** a model tester, by reading, and then shown on real processes.

**How it showed.** A proxy corrupted the read replica's connections to its voter, and the voter had 20% loss. With `hold_tokenless_reads=false`, the voter's read was older than the read replica's preceding one in 2,737 of 3,145 pairs. With the default, none of 566 was.

**Cause.** As in [bug 107](bug-107-takeover-without-fence.md), the read replica took the failed connection for an outage, and the voter's `HandbackFence` stayed open.

**Fix.** A failed forwarding handshake closes the fence.

**What remains.** With `hold_tokenless_reads=false`, 6 of 663 pairs still went backwards, as had 4 of 2,198 without corruption on busy cores. Neither was traced. By reading, a takeover can precede the first failed handshake, or follow a first handshake of over 200 ms.

**Test.** `TakeoverTest.voterAnswersByQuorumAfterAFailedForwardingHandshake`.

**Cost.** By reasoning, plain reads at a voter with a read replica take a quorum round trip for 1 s after such a failure. A client without credentials can cause one.
