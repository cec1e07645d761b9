# Bug 26: a read replica answered plain scans from its own copy

Found by the model tester for recorded histories.

**Symptom.** Without a fault, a plain `CSCAN` at a read replica returned an older value than the preceding `GET` at the voter.

**Cause.** Only reads of keys called `Dispatcher.prepareRead`. Scans were neither sent to the voter nor covered by its handback fence, and a third node forwarded them to either copy.

**Fix.** `SCAN`, `CSCAN` and `CHANGES` are routed like `CGET`. `DBSIZE` is never forwarded, so a read replica counts after a quorum round trip. `CEXPLAIN` reports the fence.

**Test.** `ScanOrderTest.readReplicaSendsPlainScansToTheVoter`.

**Cost.** By reasoning, plain scans load the voter and take one more hop. `READONLY` keeps them at the read replica.
