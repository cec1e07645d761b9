# Bug 155: a memory snapshot that was resumed twice repeated AES-GCM nonces

**Found by** a model's review. Two copies of one session encrypted different packets with the same key stream, which also reveals that session's authentication key.

**Cause.** The nonce was the counter. A random nonce from a generator in the same memory would repeat too.

**Fix.** Six of its twelve bytes are now an HMAC of the header, the counter and the packet. Two packets with one counter share a nonce with a probability of 2^-48. The session id shrinks to 96 bits, so that a datagram stays within 1,400 bytes.

**Remainder.** An open TLS connection repeats its nonces too, which TLS derives from the record number. So docs/security.md keeps its rule.
`CopiedTlsConnectionTest` is its expected failure. It gives two clients the same random numbers and the same handshake, since the JDK cannot copy an open connection.

**The peers' streams** were examined again later, by reading. The replication streams travel only in datagrams, and `DatagramSession` is the product's only use of a cipher outside TLS, so the fix covers them. Challenges are signed and not encrypted.
Catch-up, slot copies, bulk rows and forwarding use TLS, and so fall under the remainder. No memory snapshot was taken to show that.

**Test.** `SecureLinkTest.repeatedCounterDoesNotRepeatTheKeyStream`.

**Cost** (reasoned). Two bytes per datagram, and one HMAC-SHA256 at its sender. Datagrams of 9bc03b84 now fail authentication.
