# Bugs 1724, 1740 and 1743: limits that follow from the design (open)

**Found by** a model that read the docs against the promises. Each now has an expected failure. No fix was built; the verdicts are by reasoning.

| Bug | Why it stays | Test |
|---|---|---|
| 1743: a token from just before a cut fails `FALLBACK` reads | A token holds clocks and no keys. The region cannot tell one that covers no new row from one that covers a write which the cut kept from it. An answer would take that session backwards. | `FallbackTest`, for a token from another region. The near cache and the read replica have no test. |
| 1724: the stated confidence is too high during sales | The node has the same history whether or not a sale begins during the cut. A margin that covered every such traffic would understate all others. | `ForecasterTest`. The case of a restarted node did not show there: it overstated by at most 0.016, and needs the traffic of `benchmarks/estimator`. |
| 1740: a removed node's secrets stay valid | All nodes share the cluster secret, so its holder can claim any node's id, and a check of ids would stop nothing. A key for each node would be a new feature. | `PeerTlsTest` |
