# Bug 350: a plain read goes backwards after a pause (open)

**Found by** the model tester of recorded histories.

**How it showed.** With two regions, `GET` returned a new value at b0. A later one returned the old value at the coordinator a0, which had been paused for 0.8 s. It showed in 10 of 40 trials, and in none of 20 without the pause.

**Cause.** Where W exceeds N-W+1, a node that misses a voter stops waiting for its pending entries ([bug 35](bug-35-reads-without-token.md)). It takes its own pause for that silence until it has read its queued packets.

**A fix exists, but is not applied.** Its test fails without it, and `TokenlessReadTest` passes with it. It has had neither the whole suite nor a tester. By reasoning, it delays such reads for up to 0.5 s after a pause during a real cut.

```diff
diff --git a/core/src/main/java/dev/currant/core/ReplicaParts.java b/core/src/main/java/dev/currant/core/ReplicaParts.java
index fa2831bf..ffeba940 100644
--- a/core/src/main/java/dev/currant/core/ReplicaParts.java
+++ b/core/src/main/java/dev/currant/core/ReplicaParts.java
@@ -92,7 +92,9 @@ final class ReplicaParts {
     purgeAgreement = new PurgeAgreement(local, peers, table, commit, purgeGossip);
     quorumReads = new QuorumReads(local, peers, table, replicator);
     quorumResponder = new QuorumResponder(local, peers, table);
-    reads = new ReadCoordinator(local, peers, table, gate, quorumReads, this::requiresDiskFailover);
+    reads =
+        new ReadCoordinator(
+            local, peers, table, gate, quorumReads, pauseRecovery, this::requiresDiskFailover);
     readers = new ReaderFactory(local, table, gate, reads, estimator);
     bulkPacer = new BulkPacer(local, peers, commit, readers::getTotalAnswerCount);
     writes =
diff --git a/core/src/main/java/dev/currant/core/gate/PauseRecovery.java b/core/src/main/java/dev/currant/core/gate/PauseRecovery.java
index 20a8236c..80741d23 100644
--- a/core/src/main/java/dev/currant/core/gate/PauseRecovery.java
+++ b/core/src/main/java/dev/currant/core/gate/PauseRecovery.java
@@ -22,6 +22,7 @@ public final class PauseRecovery {
   private final Gate gate;
   private volatile long lastPollNanos;
   private volatile long resumingUntilNanos = Times.DISTANT_PAST;
+  private long pauseEndNanos = Times.DISTANT_PAST;
 
   public PauseRecovery(LocalReplica local, PeerSet peers, Gate gate) {
     this.local = local;
@@ -36,7 +37,20 @@ public final class PauseRecovery {
     return nowNanos - lastPollNanos > PAUSE_NANOS || nowNanos < resumingUntilNanos;
   }
 
+  /** Returns whether a peer may seem silent only because this thread has not read its packets. */
+  boolean hasRecentPause(long nowNanos) {
+    return isPollOverdue(nowNanos) || nowNanos - pauseEndNanos < PAUSE_NANOS;
+  }
+
+  private boolean isPollOverdue(long nowNanos) {
+    return nowNanos - lastPollNanos
+        > PAUSE_NANOS / 2 + local.config.heartbeatNanos() + local.config.getIdleExtensionNanos();
+  }
+
   public void recordPoll(long nowNanos) {
+    if (isPollOverdue(nowNanos)) {
+      pauseEndNanos = nowNanos;
+    }
     long lagNanos = measureStreamLagNanos(nowNanos);
     long heartbeatNanos = local.config.heartbeatNanos() + local.config.getIdleExtensionNanos();
     // An echo waits for a heartbeat in each direction.
diff --git a/core/src/main/java/dev/currant/core/gate/ReadCoordinator.java b/core/src/main/java/dev/currant/core/gate/ReadCoordinator.java
index 6c35408c..5a78f1d7 100644
--- a/core/src/main/java/dev/currant/core/gate/ReadCoordinator.java
+++ b/core/src/main/java/dev/currant/core/gate/ReadCoordinator.java
@@ -31,6 +31,7 @@ public final class ReadCoordinator {
   private final Gate gate;
   private final QuorumReads quorumReads;
   private final LongPredicate diskFailoverCheck;
+  private final PauseRecovery pauseRecovery;
   private final RowLookup rowLookup;
   private final RequestInbox<Runnable> inbox;
   private final List<Subscription> subscriptions = new ArrayList<>();
@@ -44,6 +45,7 @@ public final class ReadCoordinator {
       EntryTable table,
       Gate gate,
       QuorumReads quorumReads,
+      PauseRecovery pauseRecovery,
       LongPredicate diskFailoverCheck) {
     this.local = local;
     this.peers = peers;
@@ -51,6 +53,7 @@ public final class ReadCoordinator {
     this.gate = gate;
     this.quorumReads = quorumReads;
     this.diskFailoverCheck = diskFailoverCheck;
+    this.pauseRecovery = pauseRecovery;
     this.rowLookup = new RowLookup(local);
     this.inbox =
         new RequestInbox<>(
@@ -186,7 +189,8 @@ public final class ReadCoordinator {
   /** An isolated replica fails its reads anyway, so there a read goes on waiting. */
   private boolean hasOnlyReadQuorum(long nowNanos) {
     return peers.countReachableVoters(nowNanos) < local.config.getWriteQuorumPeerCount()
-        && !peers.isIsolated(nowNanos);
+        && !peers.isIsolated(nowNanos)
+        && !pauseRecovery.hasRecentPause(nowNanos);
   }
 
   private @Nullable InFlightEntry findAwaitedEntry(
diff --git a/core/src/test/java/dev/currant/core/TokenlessReadTest.java b/core/src/test/java/dev/currant/core/TokenlessReadTest.java
index 6c0f2dbb..13156642 100644
--- a/core/src/test/java/dev/currant/core/TokenlessReadTest.java
+++ b/core/src/test/java/dev/currant/core/TokenlessReadTest.java
@@ -132,6 +132,28 @@ class TokenlessReadTest {
     shard.runUntil(() -> answerCount == 1);
   }
 
+  @Test
+  void pausedCoordinatorWaitsForTheVotesInItsSocket() {
+    MemoryShard shard = startShard(3, AckHold.ALWAYS);
+    MemoryHost coordinator = shard.hosts.getFirst();
+    coordinator.startWrite(KEY, KEY, _ -> {});
+    shard.runSteps(30);
+    coordinator.threadStalled = true;
+    shard.runSteps(800);
+    startRead(shard.hosts.get(1));
+    shard.runUntil(() -> answerCount == 1);
+
+    startRead(coordinator);
+    coordinator.threadStalled = false;
+    shard.maxPacketsPerStep = 0;
+    shard.runSteps(2);
+    shard.maxPacketsPerStep = Integer.MAX_VALUE;
+    shard.runUntil(() -> answerCount == 2);
+
+    assertThat(highestVersion).isPositive();
+    assertThat(backwardCount).isZero();
+  }
+
   /** An expected failure of bug 35: {@code backwardCount} should be 0. */
   @Test
   void knownIssueCoordinatorThatIsCutOffReturnsAnOlderRow() {
```
