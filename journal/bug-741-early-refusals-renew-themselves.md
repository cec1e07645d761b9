# Bug 741: early refusals kept themselves going

Found by seed 66, in the unreleased fix of bug 740. **Fixed.**

A node answered writes with `BUSY` 700 ms after the last fault had ended. It refuses writes early for 250 ms after any refusal, and each early refusal started that time again.
An early refusal no longer does. Renewing it only while writes are queued also passed the 200 seeds and `WriteOverloadTest`, but keeps one more condition.

**Test.** `WriteAdmissionTest.earlyRefusalDoesNotProlongTheOverload`.
