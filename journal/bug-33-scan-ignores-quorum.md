# Bug 33: scans ignored `QUORUM`

Found by the model tester for the gate and clocks.

**Symptom.** `CSCAN ... QUORUM` asked no peer, and was stale after its node had been suspended.

**Cause.** `WaitingRead` dropped the option for a read without a key, since a quorum read names one. Forwarding dropped it too.

**Fix.** Such a scan waits for the causal horizon: N-W peers have echoed a time after its arrival, which is a quorum read of every key. Forwarded scans and `CHANGES` carry the option.
They need not carry `CONFIDENCE`, since a scan always reads at 1.

**Tests.** `WaitingShardReadTest`, `ScanOrderTest.forwardedScanKeepsQuorum`.

**Cost.** A page with `QUORUM` takes a round trip: at least 66 ms were measured at one of 62 ms.
