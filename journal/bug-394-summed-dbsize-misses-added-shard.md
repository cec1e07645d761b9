# Bug 394: a cluster client's summed `DBSIZE` misses an added shard

**Found by** a model tester, by reading. **Open.**

**How it showed.** After a growth from one shard to two, the only shard of the old slot map counted 50 of 100 keys, without an error.

**Cause.** `DBSIZE` counts one shard. Nodes forward commands instead of redirecting them, so a running cluster client may never load the new map, as in [bug 243](bug-243-shard-scan-misses-moved-keys.md).

**Why it is open.** A client with the new map sends the same command, also on an old connection. So these were rejected, by reasoning:

| Fix | Why not |
| --- | --- |
| Count the former slots, as scans do | A scan may repeat keys, but that client's sum would be too high. |
| An error on connections from before the move | That client would get it until it reconnects. |

**Test.** `reproductions/summed_dbsize_misses_added_shard.py` is the expected failure.
