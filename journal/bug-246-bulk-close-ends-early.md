# Bug 246: a listener that threw ended `BulkWriter.close()` early

**Found by** the model tester of the clients. **How it showed.** Of 50 failed rows, one was reported.

**Cause.** The listener's exception left the loop that waits for the unfinished rows.

**Fix.** `close()` finishes all rows, and then throws the first exception. It has no other cost.

**Test.** `BulkListenerTest.closeReportsEveryRowAlthoughTheListenerThrows`.
