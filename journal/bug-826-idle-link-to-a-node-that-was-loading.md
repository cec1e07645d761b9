# Bug 826: an idle link took a serving node for down

**Found by** seeds 82000696 and 82002248 at be867723. **Fixed.**

**How it showed.** Ten seconds after the last fault, `CHANGES` got `UNAVAILABLE shard 0: no replica is serving`.

**Cause.** The fix of [bug 620](bug-620-idle-link-to-rebooted-node.md) connects again when an idle connection turns out to be dead, but only if its last probe reply had reported service. This link had last been used while its target was loading, and the target had rebooted since.

**Wrong guess.** A probe seemed to have stayed unanswered throughout the idle time. TCP's retransmission would have ended that connection.

**Fix.** Any connection that has had a probe reply gets the second attempt.

**Test.** `RequestFaultTest.idleLinkReconnectsToARebootedNodeThatWasLoadingAtItsLastProbe`.
