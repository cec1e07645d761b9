# Bug 107: plain reads went backwards after a takeover that the voter did not notice

Found by the model tester for recorded histories.

**Symptom.** At 20% loss, a read at the read replica was newer than the next one at the voter: in 429 of 2,321 pairs with the voter at `max_connections`, and in 355 of 2,363 with `CGET key LOCAL`.

**Cause.** A quorum read elsewhere is safe only while the voter's `HandbackFence` is closed. A refused connection looks like a dead voter, but did not close it.
And a read replica answered a plain `LOCAL` read by quorum although the voter was present.

**Fix.** The voter closes the fence before it refuses a connection or evicts one that may be another node's, and when it fails to accept one. A plain `LOCAL` read at a read replica gets `UNAVAILABLE`, as `LOCAL` does wherever a request would be forwarded.

**Tests.** `TakeoverTest`. `ReadReplicaTest.countsNeitherAsVoterNorAsDonor` relied on the wrong answer to `LOCAL`; it now asks for the same quorum read with a tag.

**Cost.** By reasoning, plain reads at a voter with a read replica take a quorum round trip until 1 s after its last refusal. To inspect a read replica's copy with `LOCAL`, send `READONLY` first.
