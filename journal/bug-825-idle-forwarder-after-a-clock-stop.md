# Bug 825: a forwarded read failed long after a stop of its forwarder's clocks

**Found by** about one in 1,000 runs with servers, such as seeds 426 and 91000840 at be867723. **Fixed.** It is the remainder of [bug 58](bug-58-suspended-forwarder.md).

**How it showed.** Seconds after the last fault, a command got `DEADLINE the deadline passed before the request was read`, or `BUSY`, within a millisecond. It was always `CHANGES`, the only command that uses the otherwise idle links within a shard.

**Cause.** The target takes the time that the sender's clock has lost for queueing, until two probes bound that. An idle link sends no probes.

**Fix.** Neither error can be true in the first half of the deadline. The forwarder then sends a probe and repeats the request, at most twice. The Java client already had that rule ([bug 650](bug-650-busy-after-client-suspend.md)), and both now use `ErrorReason.isImpossibleDelay`.
Probing idle links was rejected: a node has a link to every other node.

**Test.** `RequestFaultTest.idleForwardingLinkFailsNoReadAfterAHiddenClockStop`.
