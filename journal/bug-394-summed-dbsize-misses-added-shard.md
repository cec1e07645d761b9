# Bug 394: a cluster client's summed `DBSIZE` misses an added shard (fixed for `@sum@shard` clients)

**Found by** a model tester, by reading.

**How it showed.** After a growth from one shard to two, the only shard of the old slot map counted 50 of 100 keys, without an error.

**Cause.** `DBSIZE` counts one shard. Nodes forward commands instead of redirecting them, so a running cluster client may never load the new map, as in [bug 243](bug-243-shard-scan-misses-moved-keys.md).

**Fix.** A sum is right for every slot map if each slot is counted by a shard that all maps list. That is the slot's initial shard while it has a slot that has never moved ([2320](bug-2320-summed-dbsize-after-a-reverted-shrink.md)), and otherwise shard 0. After a reshard, a client whose name ends in `@sum@shard` gets that count (`SlotCountRequest`). An added shard replies 0 to it.
That needs feature level 3. The first version did not check it, and the model that tested it got sums of 1,498 and 502 for 1,000 keys from a mix of releases (bug 2221).

**Why other clients keep the shard's own count.** A client that sums and an operator who inspects one shard send the same command. For an old map, the initial shard must count the moved keys; for a new map, the added shard must then not count them. So no reply is both summable and the count of the node's shard, which 0.3.0 promised. The name says which is meant, as it does for scans. The first version took `@shard` for that, which was [bug 2401](bug-2401-shard-name-changes-dbsize.md).

| Rejected by reasoning | Why |
| --- | --- |
| Count the former slots as well, as scans do | A scan may repeat keys, but a sum over the new map would be too high. |
| An error on connections from before the move | A client with the new map would get it until it reconnects. |

**Cost.** By reasoning, such a count takes as long as a scan of those slots, since it fetches their keys.

**Tests.** `HandoffKeyCountTest.clusterClientSumsAllKeysWithAnySlotMap`. `reproductions/summed_dbsize_misses_added_shard.py` passes with `--named`, and is the expected failure without.
