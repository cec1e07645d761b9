# Bug 1111: a node's crash closes the Java client

In [a rehearsal](scale-one-shard.md), a voter was killed, and three of its region's four clients then failed every request with "the client is closed". End-to-end tests that kill nodes failed in the same way on busy cores.

Two sockets were reset, and so ready, in one selection, and the handler of the first closed the second. The selector still passed the second's key, whose `isReadable` throws `CancelledKeyException`. That ended the I/O thread, and so the client.
The simulation has its own sockets, so no seed could find it. Which change made one handler close another socket was not traced; the unguarded call is also in 0.2.0.

`SelectorThread` now skips a cancelled key. `SelectorThreadTest` fails without that check. Its first two versions did not: the selector skips a closed socket by itself, unless that has an error.
