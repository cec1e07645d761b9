# Bug 140: the Java client sent a tiny confidence as too long a text

**Found by** the model tester of the clients, by reading.

**How it showed.** A confidence of 1e-70 had 72 characters, and a node accepts 64.

**Cause.** The client wrote every decimal.

**Fix.** It rounds up to nine decimals, as the node does.

**Test.** `ConfidenceOptionTest`.

**Cost.** None.
