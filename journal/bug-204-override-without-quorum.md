# Bug 204: a FORCERECOVERY that could exclude no voter replied OK

**Found by** a model tester's reading. The test showed the reply.

**Cause.** A node that heard fewer than W-1 peers only logged that the command must be sent again. By reading, the override still ended its wait for moved rows, and permitted it to give them up.

**Fix.** Such a command sets no override, and gets `UNAVAILABLE`. It still withdraws a stalled proposal. At W = N, where no recovery needs the override, it replies `OK`.

**Test.** `LostWritesTest.overrideWithoutAWriteQuorumIsRefused`.

**Cost.** None expected.
