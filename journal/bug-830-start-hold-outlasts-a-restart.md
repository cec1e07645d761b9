# Bug 830: plain reads wait for a start's hold after it has ended

**Found by** two of about 15,000 runs with servers. **Open.** It costs time and some requests, and no answer is wrong.

**How it shows.** Without due times, that is at W = N or under another `ack_hold` than `always`, a `GET` of a recently written key takes 500 ms for up to 3 s after any voter's restart. Some reads then miss their deadline of a second.

**Cause.** Such a read waits for the longest hold that any voter has reported. A voter holds its votes until 500 ms after its start, since its earlier promises are lost. Beside a read replica it reports nearly all of that; without one, the script saw no such wait. By reading, `RecentInstalls` then keeps that maximum in three successive windows: the voter's own, a peer's and the relayed one.
Why some reads wait for longer than one such hold was not traced.

**Untried.** A report could carry the end of the start's hold instead of its length. That changes the peer protocol.

**Test.** `RequestFaultTest.knownIssuePlainReadWaitsForAStartHoldThatHasEnded`. `ReplyCheck` allows this one error in that interval after a voter's start.
