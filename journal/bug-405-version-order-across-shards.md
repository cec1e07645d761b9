# Bug 405: versions of different shards follow their own wall clocks (open)

**Found by** the model tester of recorded histories.

**How it showed.** Two wall clocks of shard 1 led by 300 ms. A write to shard 0 that followed an acknowledged one to shard 1 got the lower version, in 40 of 40 trials. The order of each key held, also across slot moves. The guarantee of version order names no shard.

**Cause.** Each shard's clock follows its own voters. Shards exchange no clock outside a slot move.

**No fix was built.** By reasoning, two clients on different shards share no message, so each write would have to ask every shard or wait out a bound on the wall clocks' error. No such bound is assumed, and asking makes every shard fail with any other.
A session token could order one client's writes, but any client could then move a shard's clock.

**Test.** `reproductions/versions_across_shards_are_unordered.py` is the expected failure.
