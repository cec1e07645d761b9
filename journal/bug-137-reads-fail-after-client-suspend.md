# Bug 137: a suspended Java client's reads failed for 5 to 6 s

**Found by** the model tester of the clients.

**How it showed.** After a suspend of 3 s with its monotonic clock, 423 and 530 reads of a client got `DEADLINE` at once. 9bc03b84 has it too.

**Cause.** The node takes the lost time for queueing until [two probes](bug-58-suspended-forwarder.md) bound that. A client with prompt replies probes once a second, which is the whole default deadline.

**Fix.** The client treats that error as `UNAVAILABLE` if it arrives in the first half of the deadline, so it probes and fails over. It also probes after `BUSY`, which a shorter stop causes.

**Test.** `FailoverTest.readFailsOverIfANodeTakesAStopOfTheClientsClockForQueueing`.

**Cost.** By reasoning, up to one probe per round trip while a node replies `BUSY`.
