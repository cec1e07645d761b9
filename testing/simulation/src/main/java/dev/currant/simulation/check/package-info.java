/**
 * The checks of a run, beyond those of the history checker.
 *
 * <p>Four seeds in five keep the timing assumption: either wall clocks agree within the clock
 * error, or link delays are symmetric within it. A stopped clock is within the assumption if the
 * clients send their own. Otherwise, and only if the kernel missed the stop, the reads at that node
 * are exempt until it hears a peer.
 *
 * <ul>
 *   <li>{@code DISK_COPIES}: all seeds. Condition: When a version is acknowledged or read, and
 *       again after each catch-up, it is on W disks, less those that are empty or old.
 *   <li>{@code DURABILITY}: all seeds. Condition: Final quorum reads return every acknowledged
 *       write. Versions are unique. A refused write never appears. An abandoned one with {@code
 *       BEFORE} never replaces a later write of its session.
 *   <li>{@code WRITTEN_VALUES}: all seeds. Condition: A read returns the exact bytes of a write,
 *       with that write's version.
 *   <li>{@code SESSIONS}: all seeds. Condition: A session never sees a version go backwards.
 *   <li>{@code CONFIDENCE}: all seeds. Condition: No answer states less than the requested p.
 *   <li>{@code EXPIRY}: all seeds. Condition: A key has its value until its deadline and not after
 *       it, by the nodes' clocks and within the bounds of {@code MajorityWallTime}.
 *   <li>{@code CERTAIN_READS}: all seeds. Condition: Path {@code quorum} is never stale.
 *   <li>{@code RECOVERY}: all seeds. Condition: Within 20 s of the traffic's end every node serves,
 *       every request has had exactly one outcome, and a write and a read succeed on every node.
 *   <li>{@code CONVERGENCE}: all seeds. Condition: All replicas then hold the same rows, before any
 *       read could repair them.
 *   <li>{@code AVAILABILITY}: all seeds. Condition: At least 99% of the requests succeed whose
 *       replica has belonged to W serving, unimpaired and connected nodes for one second.
 *   <li>{@code EXCEPTION}: all seeds. Condition: The replica throws nothing and keeps the contracts
 *       of its log and transport.
 *   <li>{@code WRITE_ORDER}: all seeds. Condition: A write gets a higher stamp than every write of
 *       its shard that had been acknowledged, or had got {@code UNKNOWN}, before it was sent.
 *   <li>{@code CONDITIONAL_WRITES}: all seeds. Condition: A write with {@code MAXVERSION} replaces
 *       no acknowledged write above that version.
 *   <li>{@code CERTAIN_READS}: seeds that keep the timing assumption. Condition: Path {@code
 *       watermark} and confidence 1 are never stale.
 *   <li>{@code LINEARIZABILITY}: seeds that keep the timing assumption. Condition: The writes of a
 *       key, and its proven reads without a token, are linearizable.
 *   <li>{@code STALE_BOUND}: seeds that keep the timing assumption. Condition: Every window of
 *       100,000 reads keeps its budget: overall, per region and per p.
 *   <li>{@code BUDGET_SHARE}: seeds that keep the timing assumption. Condition: At each p, the
 *       shard uses at most 1/shards of a window's budget, even if it has fewer reads than a window.
 * </ul>
 *
 * <p>The checks on histories are those of the {@code history} module, which {@code bench} uses too.
 */
package dev.currant.simulation.check;
