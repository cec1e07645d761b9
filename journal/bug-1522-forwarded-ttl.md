# Bug 1522: a node that forwards `TTL` computed it from its own clock

**Found by** a model that tested updates and expiry, on real processes. A recovering node whose wall clock led by an hour answered 0 for a key with 600 s left.

**Cause.** A forwarded read returns the deadline as a Unix time. The forwarder subtracted its own wall clock while it recovered, and otherwise the time of its own shard, which need not be the key's.

**Fix.** For `TTL` and `PTTL`, the forwarder adds `WITHTTL`, and the node that has the row returns the remaining time. Consecutive reads of one key can share an outcome, so a `TTL` no longer overlaps a different read of its key on its connection.

The alternative was to report each shard's Unix time in `HEALTH`. That needs no feature level, but a recent reply from the right node, and adds the error of a round trip.

**Cost.** One argument on forwarded `TTL` commands. An earlier release refuses the option, so the fix applies from feature level 3 on.

**What stays.** Below level 3, the reply is still wrong by the forwarder's error. A node of 0.3.0 can state the remaining time only in its reply to a forwarded `PTTL`, which has no version, so the forwarder could not order it among the connection's other reads of the key. That was rejected by reasoning.

**Test.** `DeadlineReplyTest`, which has the remainder as an expected failure.
