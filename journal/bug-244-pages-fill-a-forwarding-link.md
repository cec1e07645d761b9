# Bug 244: forwarded `CHANGES` gave other clients `BUSY`

**Found by** the model tester of the clients.

**How it showed.** 24 connections polled an idle feed through one node. Another client's forwarded `GET`s failed: 30 of 268.

**Cause.** Each page reserves 4 MiB, and all clients of a forwarding node share one connection's limit.

**Fix.** Pages may not take the last sixteenth of that limit. Those beyond it still get `BUSY`, as the limit states.

**Cost,** by reasoning. At `client_memory_mb=256`, a connection has 14 pages in progress instead of 16.

**Test.** `PageMemoryTest`.
