# Bug 171: a long `max_hold_ms` fails writes after a start

**Found by** a model tester, as a lead. **How it showed.** With `max_hold_ms=10000`, all 732 writes in the first 7.3 s after `cluster start` had returned got `UNKNOWN`.

**Cause.** A new incarnation assumes that its predecessor promised the longest hold, so none of its votes matures until `max_hold_ms` after the start. It voted and served all the same.

**Fix.** It starts voting no earlier than 0.5 s before that time. All 901 writes of the same run then succeeded. Delaying only `PONG` was rejected: a node that started earlier would count this one as reachable, and accept writes that need its vote.

**Test.** `AvailabilityTest.firstWriteSucceedsWithALongMaxHold`.

**Cost.** By reasoning, a start takes at least `max_hold_ms` less 0.5 s. Nothing changes at the default of 400.
