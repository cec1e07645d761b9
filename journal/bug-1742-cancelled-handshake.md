# Bug 1742: "a verified peer has no certificate"

**Found by** a model, in a node's log after a partition of [the promise check](last-promise-check.md#untried-leads).

**Cause.** A forwarding node closed its connection after the ServerHello, before its own last message. Netty reports such a handshake as successful, since the closed engine is no longer handshaking. The listener then asked for a certificate that had never arrived.
The connection had no user, and its sender had closed it, so no request was lost.

It was found by closing either side at each of 40 steps of a handshake between two embedded channels. Only a client that closed in that interval showed it. One that closed before the ServerHello gave an ordinary failure.

**Fix.** The node treats it as a failed handshake, and closes the connection.

**Test.** `PeerTlsTest.handshakeThatTheClientCancelsVerifiesNoPeer` fails if Netty's result is trusted.

**Cost.** None.
