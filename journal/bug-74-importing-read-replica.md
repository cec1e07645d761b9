# Bug 74: requests fail at a read replica that imports a snapshot (open)

**Found by** the project's own runs.

**How it showed.** In simulation seed 46014748 at 9bc03b84, 19 of 1,091 requests failed there.

**Cause and fix.** Not found. The seed now passes by chance: its scenario failed in 3 of 600 runs at 9bc03b84, and once since.

**Test.** `ReadReplicaBurstTest` scripts the scenario. Its strict case needs `-Dburst.runCount=1000`. The former seed 852 is not scripted.
