# Bug 372: a read replica's packet revealed no stop of a voter's clock (open)

**Found by** simulation seed 12002373.

**How it showed.** A voter was suspended with its monotonic clock, behind cuts from the other voters. It then got fresh packets from a read replica, and still answered a client without `CLOCK` from a watermark of before the stop.

**Cause.** `PacketReceiver.applyHeader` measured the lost time for a read replica's packet too, but ignored it.

**Test.** `StopBesideReadReplicaTest`, an expected failure.
