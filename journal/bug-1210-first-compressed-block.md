# Bugs 1210 and 1211: the first compressed block stalled the replica thread

**Finder.** CI. In `ReshardEndToEndTest.clientsThatKeepTheirSlotMapAreServedByForwarding`, all ten writes of one pipeline got `UNAVAILABLE shard 0: no replica is serving`. The test passed on four idle cores. With six busy loops on those cores, its writes were refused in both runs.

**Wrong guesses.** The message comes from `ShardForwarder`, so the first suspects were the changes of forwarding for reading regions, and then an aborted handoff. The nodes' logs showed that every move had succeeded at its first attempt. A simulation of the same pipeline through two moves, with flushes of 3 to 48 ms, passed on 16 seeds: virtual time has no class loading.

**Method.** A log line at each write that is forwarded to the node's own shard showed the real refusal, "the node was paused", in the phase `COPYING`. A watchdog thread then printed the replica thread's stack whenever a poll was over 70 ms late.

## 1210: zstd was linked on the replica thread

Since d278154d, streams compress their blocks. `BlockCompressor` called `Native.load()` at the start, but on JDK 25 zstd-jni calls the library through `java.lang.foreign`, and links its functions at the first call. That loads 646 classes. Under load, it stalled the replica thread for at least 350 ms at the sender and 324 ms at the receiver. A replica refuses its queued writes after a pause of 250 ms. Small blocks are not compressed, so the stall came at an arbitrary time after the start: here, with the first step of a move.

**Fix.** The class initializer compresses and decompresses one block. It runs when the replica is constructed, before it serves. `BlockCompressorTest` counts the classes that the first block loads in a new JVM: 646 before, 0 after.

## 1211: the only voter forwarded a refused write to nobody

`WriteRouter` sends a write that the local replica refuses to another voter. With one region there is none, so a refusal that lasts 50 ms failed the write, and the error hid the reason.

**Fix.** The only voter retries an untagged write like one that got `BUSY`: with a backoff, in the first half of its deadline. Otherwise it returns the replica's refusal. Each attempt passes the same checks for stalls and abandonment as a forwarded one. `OnlyVoterWriteTest` pauses the replica thread for 350 ms in virtual time, and fails without the fix.

**Unchanged.** A write that arrives over 500 ms into a pause still gets "no replica is serving" at once.
