# Bug 135: an immediate half-close got a pipeline's writes refused

**Found by** the model tester of the clients.

**How it showed.** A client sent three large `MGET`s and a `SET`, and half-closed at once. On 6 and 10 of 20 connections, the `SET` got `UNAVAILABLE`. No acknowledged write was lost.

**Cause.** The fix of bug 6 takes the kernel's last acknowledgement for the time of the FIN. The client's acknowledgements of the first replies moved that time, so the node's own work counted as the client's timeout.

**Fix.** The node looks for the FIN before it sends a reply while commands wait, and before a first reply that took 5 ms. With TLS, `close_notify` hides the time, so the docs now exclude that.

**Test.** `PipelineEdgeTest.immediateHalfCloseDropsNoWriteBehindASlowCommand`.

**Cost.** By reasoning, one `getsockopt` before each such send.
