/**
 * What one run consists of, and how a seed draws it.
 *
 * <ul>
 *   <li>Shard: N from 1 to 5, every valid W, every {@code ack_hold} and {@code read_fan_out}; one
 *       of 1 to 300 shards.
 *   <li>Settings: Heartbeat 2 to 20 ms, clock error 0.5 to 5 ms, hold limit, estimator gap, stream
 *       buffer from 64 KiB.
 *   <li>Geometry: Round trips of 12/70/62, 11/17/26 or 85/171/235 ms, or random ones from 0.07 to
 *       240 ms, with up to 95% of a round trip in one direction.
 *   <li>Network: Loss up to 3%, in bursts up to 10 ms; duplicates; jitter up to 10 ms; packets up
 *       to 3 s late; socket buffers from 32 packets.
 *   <li>Clocks: An arbitrary monotonic origin, drift up to 250 ppm, wall clock skew up to 100 s.
 *   <li>Storage: Flushes of 0.1 to 20 ms, row caches from one row, log truncation that forces
 *       snapshots, catch-up fetches that fail midway.
 *   <li>Traffic: 2 to 30,000 keys, uniform or Zipf; values from empty to 12 KB; deletes; flash
 *       sales, bulk writes and batches; p = 0, 0.9 to 0.9999, 1 and {@code QUORUM}; short
 *       deadlines.
 *   <li>Read replicas: In 35% of the seeds, one to four in any regions. Half of these seeds also
 *       have one or two in a region without a voter, up to 160 ms away, which sends 30% of the
 *       reads. They are added late or removed while running, with each voter learning at its own
 *       time. They get faults of their own, or a copy of a voter's. Reads and sessions move among
 *       all copies.
 *   <li>Near caches: In two seeds of five, a client per region that runs the Java client's cache,
 *       with pauses, stopped and slewed clocks, stalled connections, and a lookup one nanosecond
 *       after every acknowledgement.
 *   <li>Clients: Sessions that stay in one region, and others that move with no delay; scans;
 *       reconnections; writes that stall on a fresh connection or lose it, and are written again;
 *       reads and writes in another region one nanosecond after an acknowledgement; requests to
 *       nodes that are frozen or catching up.
 * </ul>
 *
 * <p>A seed draws up to 14 faults. Most start shortly after the start or end of another, so they
 * overlap or hit a recovery. Two seeds in five with N &gt;= 3 add a pattern: restarts within
 * milliseconds beside links that are cut or slow, or a series of random partitions with lost disks
 * between them. One in four adds a targeted pattern instead: a wipe that a coordinator does not
 * hear of, a stopped clock beside silent, restarted or slowed peers, a stopped clock behind a
 * stalled stream, restarts of the only voter that a reader hears, or a wipe of a donor during a
 * fetch. One in seven also gets a clock fault beside a link fault: slews or a common wall clock
 * step at a stall, slow links from a coordinator, or a stop beside one-way cuts.
 *
 * <p>One seed in five is instead built around bursts of 50 to 2,000 writes to different keys, each
 * read upon its acknowledgement. Most of these seeds use the default settings, and a quarter also
 * have the faults above.
 *
 * <ul>
 *   <li>Behind flapping links: Calm reads calibrate the estimator. The links into one node then
 *       fail up to 13 times, and the burst starts within 50 ms of the last outage's start.
 *   <li>In large flushes: A slow disk collects the bursts into one flush, mostly at W = N. The
 *       replica thread stalls, and a link may fail.
 * </ul>
 *
 * <ul>
 *   <li>Crash, shutdown: The process ends. The batch in flight and the rows that are installed but
 *       not logged may or may not survive.
 *   <li>Reboot, power loss: One machine or all of them also lose the proof that the disk is
 *       current, and their monotonic origin.
 *   <li>Empty disk, old disk: The node returns with nothing, or with a backup. At most W-1 disks
 *       are in this state until their nodes have caught up.
 *   <li>Failed flush, throttled disk, overloaded row store: A flush never completes; flushes take
 *       up to 1 s longer; row loads fail.
 *   <li>Freeze, thread pause: All threads, the replica thread or one reader thread stop for up to 9
 *       s, optionally with the machine's clocks.
 *   <li>Replica thread stalls: The thread stops repeatedly between two steps of its poll, for up to
 *       200 ms each time.
 *   <li>Wall clock step: Up to 100 s in either direction, and back.
 *   <li>Clock slew: A machine's wall clock runs 100 to 83,333 ppm faster or slower, as under NTP.
 *   <li>Cut, partition, heavy loss, slow link: In one direction or both; up to 90% loss or 500 ms
 *       more delay.
 * </ul>
 *
 * <p>Pauses start inside tasks. Every call from the replica to its clock, log, row store, executor
 * or transport is a preemption point, at which the calling thread can be suspended while the other
 * threads and nodes run on. Most seeds also suspend threads there at random for up to 3 ms.
 */
package dev.currant.simulation.scenario;
