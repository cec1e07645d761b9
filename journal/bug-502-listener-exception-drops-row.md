# Bug 502: `writeRow` dropped its row when the listener threw

**How it showed.** A row failed, and the `FailureListener` threw while the next `writeRow` was running. That second row was neither sent nor reported: after `close()`, the writer counted 0 saved rows and 1 failed row, of 2.

**Cause.** `writeRow` reports earlier failures before it adds its own row, and the listener's exception left the method at that point.

**Fix.** The writer keeps the listener's first exception. Each public method completes its work, and then throws it. This covers an `Error` too, such as a failed assertion, and replaces the separate handling in `close()`.

**Rejected: add the row first, and report afterwards.** That was the first idea. A listener may repeat a failed row. If the new row has the same key, the repeated older value would then be sent after it, and replace it.

**Other callbacks.** `FailureListener` is the only callback interface of the client. Other user code runs in stages of a `CompletableFuture`, which catches its exceptions.

**Tests.** `BulkListenerTest.rowIsSentAlthoughTheListenerThrowsForAnEarlierRow` fails at e6180f52. `repeatedRowPrecedesALaterRowOfItsKey` guards the order that the rejected fix would break.
