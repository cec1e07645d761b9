# Bugs 1744 and 1745: requests fail at a faulty voter (open)

**Found by** the benchmarks of release 0.3.0.

**How it showed.** In `scenarios/slow-voter.yaml`, 600 to 3,000 of about a million writes failed (1744). In `scenarios/checkout-faults.yaml`, 96.5% of the requests succeeded while a quorum existed, on busy cores (1745).

**Cause.** In virtual time, each voter took 1,000 requests a second at 1% loss, and one was killed or frozen for 5 s. The failures of the frozen voter's own requests are below. No request at another voter failed, also when the sequencer was the faulty one.

| Frozen voter | Requests | Failed, of 21,000 |
| --- | --- | --- |
| a | Increments of one key | 172 |
| b, the sequencer | Increments of one key | 121 |
| b | Plain writes | 35 |
| c | Plain writes | 74 |

These are the requests that it had in progress. At the 4,200 writes/s per voter of the first scenario, that is some hundreds for each fault, which fits the runs. That is an inference, since their reports do not name a write's coordinator.
It does not explain all of the 3.5% of the sale, which was not run again.

**Why it stays.** A voter that stops after it has logged a write cannot tell anyone whether that write will appear. A client that sent it again could replace a later write, so plain writes are never resent after `UNKNOWN`.
The Java client does repeat updates at another voter, by their request id. Redis clients have none.

**Test.** `FaultyVoterWriteTest` is the expected failure. It also checks that no request fails at the healthy voters.
