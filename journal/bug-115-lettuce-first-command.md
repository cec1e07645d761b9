# Bug 115: Lettuce Cluster rejected its first command to each node

Found by the model tester for clients.

**Symptom.** With the documented setting and no fault, the first `SET` for each shard threw "Currently not connected".

**Cause.** Lettuce 7.7 opens a node's connection on demand. Both settings that [stop its resending](bug-07-stock-clients-resend.md) also reject a command while that connection is being opened.

**Fix.** The documented set-up opens every node's connection first. A node that is added later still has its first command rejected, unsent.

**Test.** `StockClientsEndToEndTest.documentedSettingsNeverResendAWrite`, whose first command must arrive exactly once.

**Cost.** One connection to each node of the region from the start.
