# Bug 157: 20 s after a peer went silent, a voter accepted no catch-up

**Found by** the model tester of the recovery fixes. One region was cut off, and a second voter restarted 20 s later. It could not catch up, so the shard took no write for over 50 s.

**Cause.** A thread dump showed that the JDK's TLS socket reads once more while it closes, for up to its read timeout of 20 s. Each connection of the silent peer did so in turn, under the lock that the donor's accept loop needs.

**Fix.** The timeout is 1 ms while a connection closes. The sockets of probes and topology exchanges can also wait, for 2 to 5 s, but hold no lock.

**Test.** `FrameConnectionTest`, with a mock socket. The tester's script covers real TLS.

**Cost.** None.
