# Bug 393: `get` with a timeout blocked an I/O thread of the Java client

**Found by** the model tester of the clients, by reading. Shown against a scripted node.

**How it showed.** In a dependent action, `get(5, SECONDS)` on another call's future stopped that thread's shards for 5 s, and threw `TimeoutException`.

**Cause.** `join` and `get` refuse to wait on an I/O thread, but this form did not.

**Fix.** It throws `IllegalStateException` too, unless the timeout is 0.

**Test.** `CallbackExecutorTest.getWithTimeoutOnAnIoThreadThrows`.

**Cost.** None.
