# Bug 372: a read replica's packet revealed no stop of a voter's clock

**Found by** simulation seed 12002373.

**How it showed.** A voter was suspended with its monotonic clock, behind cuts from the other voters. It then got fresh packets from a read replica, and still answered a client without `CLOCK` from a watermark of before the stop.

**Cause.** `PacketReceiver.applyHeader` measured the lost time for a read replica's packet too, but ignored it.

**Fix.** The voter withdraws its horizon if that time exceeds the link's round trip, so a faster link to a read replica still affects no voter.

**Test.** `StopBesideReadReplicaTest`.

**Cost** (reasoned). A read replica whose clock is slewed forward can make the voters measure their offsets again, as another voter can.
