# Bug 1325: with writes that need all voters, an expired value returned

Fixed. Seed 50010183 at b3d50866 found it. No release has it.

**Symptom.** At 2 of 2, a hypervisor stopped all clocks of one voter for 151 ms. The other reported a key as expired meanwhile. A later read at the resumed voter returned the value, although it carried `CLOCK`.

**Cause.** A key expires once the clocks of W voters have reached its deadline, and each copy extrapolates its peers' clocks. If writes need fewer than all voters, a read with `CLOCK` notices a stop and waits for a peer's packet, which corrects the clock. At W = N a voter needs no peer to read, so it neither waits nor confirms its clock.

**Options.** Adding the time that `CLOCK` shows as lost would protect only a connection's first read after the stop, since the baseline is confirmed at once at W = N.

**Fix.** At W = N every read needs the proof that a quorum read needs: the streams of all voters have passed the deadline. A voter whose stream has done so never returns the value again. That also protects clients without `CLOCK`.

**Cost** (reasoned). At W = N, reads wait for up to a link delay and a heartbeat at the instant of an expiry. While a voter is down, they fail for the keys whose deadline was final by then; other overdue keys already did.

**Test.** `MissingKeyOrderTest`.
