# Bug 222: a gap between packets hid a short suspend

**Found by** the model tester of the clock fixes.

**How it showed.** As in bug 218, a write after a suspend of 40 ms got `OK` and lost to an earlier `UNKNOWN` one, if the resumed node heard nothing for 350 ms: in 3 of 6 trials. Now 6 of 6 get `UNKNOWN`.

**Cause.** `PeerClock` attributed to slews as much of a sample's rise as they could add since the last packet: 60 ms here.

**Fix.** It attributes to them only what they can add in 30 ms, which is 5 ms.

**Test.** `VersionOrderTest.packetGapDoesNotHideAShortStop`

**Cost.** Reasoned: writes that are in flight across a cut can get `UNKNOWN` if a slew makes their coordinator's clock fall behind by over 7 ms meanwhile.
