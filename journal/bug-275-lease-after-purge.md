# Bug 275: a missing row got a lease from after a purge

**Found by** a model tester, by reading. Shown only in a unit test: two grants, a purge and a write of the key must all overtake one reply.

**How it showed.** The near cache returned a missing key with the old purge bound as its version, under a lease that was granted with the new bound.

**Cause.** For a late reply, `LeaseRequest.createRow` took the last lease before the key was listed, and ignored a purge in between.

**Fix.** Its search ends at a purge, as the renewal of an already cached row does.

**Test.** `NearCacheTest.missingRowThatArrivesAfterAPurgeGetsNoLaterLease`.

**Cost.** One more miss in that case.
