# Bug 621: no shard's `DBSIZE` counted the keys of a handoff

**Found by** seed 174, in its run with servers.

**How it showed.** A move's destination replied 0, although the source had released the slots and other voters had opened them.

**Cause.** A node counted the slots that it owns. The source's ownership ends with the release, and the destination's starts only once it knows of the opening.

**Fix.** A node also counts the slots that it can read, as a scan of one shard does. While both shards answer reads, both now count those keys.

**Test.** The check `KEY_COUNT`, and `HandoffKeyCountTest`.
