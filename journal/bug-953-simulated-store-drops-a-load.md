# Bug 953: the simulated row store dropped a load when its replica stopped

**Found by** seed 144, as `MEMORY_LEAK`, after an unrelated change had shifted its schedule. The defect was the simulation's own.

**How it showed.** A server outlived its replica, and kept 764 bytes charged for one `CGET` that never got a reply.

**Wrong guess.** The read's wait was labelled `FORWARDING`, which pointed to the forwarder. But every read has that label until its local attempt ends.

**Cause.** The read was loading the row that a recent write had replaced, and the replica stopped 5 ms later. The simulated store failed the open `loadRow` calls then, but not those of `loadWrittenRow`. The real `RowLoader` has one queue for both.

**Fix.** The simulated store fails both kinds. On the same schedule, the read then got `UNAVAILABLE`, and the seed passed. There is no separate test: the seed shows it only at that schedule.
