# Bug 1741: a forged token was said to delay other clients' writes

**Found by** a model, by reading docs/security.md. That page described an earlier design, in which only a write with a token from the future took a round trip to a peer.

**The attempt.** In virtual time, a client sent `CSET` or `CINCRBY` with a token one hour ahead, at a voter and at a forwarding node. Another client's `SET` of that key took 147 or 148 ms, exactly as with a valid token.

**Why.** Every write now takes [that round trip](write-order.md), and the replica does not look at its token. Only the docs were changed.

**Test.** `ForgedTokenTest`.
