# Journal

One file per design decision, with the options, the figures and the wrong guesses.

- [Writes whose sender gave up](abandoned-writes.md)
- [The acknowledgement hold](acknowledgement-hold.md)
- [Two audits of the caveats, the libraries and the design](audit.md)
- [The directory layout](layout.md)
- [Sending bench's scenarios as stock clients do](bench-stock-clients.md)
- [Running the tests side by side](parallel-tests.md), and [on two cores](bug-2500-end-to-end-tests-on-two-cores.md)
- [What a seed costs](seed-cost.md)
- [Rolling upgrades behind one feature level](feature-level.md)
- [Fewer peer packets](peer-packets.md)
- [A peer that wakes from a freeze](waking-peers.md)
- [The baseline](baseline.md)
- [One shard on separate machines](scale-one-shard.md)
- [The main job at full size, on four shards](scale-four-shards.md)
- [Wall clocks that disagree delay plain reads](wall-clocks-delay-plain-reads.md)
- [Catching up on 50 million writes](catch-up-at-scale.md)
- [Bulk catch-up and drift repair](catch-up.md)
- [Client failover and hedging](client-failover.md)
- [Routing around a slow node](slow-nodes.md)
- [Client flow control](client-flow-control.md)
- [The client's I/O design](client-io.md)
- [What Currant adds to a bare round trip](client-delays.md)
- [The stages of a read](read-stages.md)
- [Delays that the Java client added to its own tail](client-stalls.md)
- [The Java client's CPU time](client-cpu-time.md)
- [Why some runs of the flash sale miss 10 ms](sale-latency-and-steal-time.md)
- [Timings beside release 0.3.0](results-0.4.0.md)
- [Machines that stall](stalled-machines.md)
- [Hedges that could not win against a starved voter](bug-1230-slow-failover-from-a-starved-voter.md)
- [Plain reads at a voter that is not ready](bug-1400-unready-voter-keeps-plain-reads.md)
- [An import's version bound takes another shard's clock](bug-1460-bound-takes-another-shards-clock.md)
- [A Java client that falls behind collapses](bug-1480-client-collapse.md)
- [A rebuild overloads its shard](bug-1461-rebuild-overloads-its-shard.md)
- [A stall of one second collapses a shard](bug-1900-stall-collapses-a-shard.md)
- [A starved Java client keeps failing reads](bug-1901-starved-client-fails-reads.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [A read with a fallback waits for a shared miss](bug-1910-fallback-read-waits-for-a-shared-miss.md)
- [Keys expire early after a restart](bug-1911-keys-expire-early-after-a-restart.md)
- [A contender's `SET NX` delays a lock's renewal](bug-1751-set-nx-delays-a-renewal.md)
- [`DBSIZE` omits a renewed key](bug-2000-dbsize-omits-a-renewed-key.md)
- [A crash after a step of the shard's time deletes keys](bug-2001-crash-after-a-step-expires-keys.md)
- [The search for deadlines blocks the writers of rows](bug-1804-deadline-pages-block-writers.md)
- [Reads near a deadline wait at a far read replica](bug-2021-read-replica-waits-at-a-deadline.md)
- [One lagging wall clock stops the promises](bug-2081-lagging-wall-clock-stops-promises.md)
- [A near cache keeps a Unix deadline](bug-2020-near-cache-keeps-a-unix-deadline.md)
- [A forced start needs every read replica](bug-1930-forced-init-needs-every-read-replica.md)
- [One slow reader slows a rebuild](bug-1931-slow-reader-slows-a-rebuild.md)
- [A pipeline fails while all caches fill](bug-1932-pipeline-fails-during-a-cache-fill.md)
- [The tail at full size: what was fixed, tried and left](speed-fixes-of-0.4.0.md)
- [Cold caches collapse](bug-1462-disk-queue-ignores-deadlines.md)
- [One failed send turns UDP segmentation off](bug-1580-failed-send-disables-segmentation.md)
- [A DNS server that does not answer](bug-1733-silent-dns-server.md)
- [A late vote beside a silent voter](bug-1401-late-vote-delays-plain-reads.md)
- [The Java client on an injected platform](client-platform.md)
- [The real Java client in the simulation](client-simulation.md)
- [One router for the Java client and the forwarder](shared-routing.md)
- [Clocks and version order](clocks-and-versions.md)
- [One clock for intervals](interval-clock.md)
- [The estimator](estimator.md)
- [The error budget](error-budget.md)
- [Confidences behind long gaps](long-gap-confidence.md), and [the traffic that judges them](isolated-region-traffic.md)
- [Shares of the error budget at any number of shards](budget-shares.md)
- [Estimator results before the error budget](estimator-evaluation.md)
- [Reading from two copies](client-read-replicas.md)
- [The dashboard and the client's metrics](dashboard-and-client-metrics.md)
- [Containers](containers.md)
- [A region that only reads](reading-regions.md)
- [The near cache](near-cache.md)
- [A fleet of a thousand clients](client-fleet.md)
- [Ordering rules as structure and assertions](ordering-invariants.md)
- [The fault simulation, and the bugs that it found](fault-simulation.md)
- [The real server in the simulation](server-simulation.md)
- [The real importer in the simulation](importer-simulation.md)
- [Twenty past bugs, planted again](replanted-bugs.md)
- [One owner for the order of a key's writes](key-lanes.md)
- [Twenty faults that the checks missed](missed-faults.md)
- [Failover of forwarded requests](forwarding.md)
- [Update commands: grouping, order and the comparison with Valkey](update-commands.md)
- [Checking a history while it is recorded](history-checker.md)
- [The flash sale's latency](flash-sale.md)
- [Bulk writes](bulk-writes.md)
- [The HTML report](html-report.md)
- [Import, export and backup](import.md), and [job records in the cluster](import-job-records.md)
- [Imports beside atomic updates](bug-1501-import-takes-update-for-a-write.md), [backfills beside them](bug-1506-backfill-meets-an-update.md), and [comparisons](bug-1507-comparison-ignores-attributes.md)
- [Two runs of one import](import-lease.md), [a rerun after an unseen end](import-after-an-unseen-end.md), and [imports across reshards](bug-1581-false-report-of-an-erased-shard.md)
- [Imports of earlier releases](bug-1642-earlier-import-skips-rows.md), and [a shard that came and went](bug-1643-import-misses-a-temporary-shard.md)
- [Restoring one shard](bug-1509-no-command-reloads-one-shard.md), and [hashes in text files](bug-1508-hash-fields-are-decoded.md)
- [Backfill beside live writes](backfill.md)
- [Purging tombstones](tombstone-purge.md)
- [The changes feed](changes-feed.md)
- [Replacing a node](node-replacement.md)
- [Shard generations and `cluster init`](shard-generations.md)
- [Read replicas: the protocol](read-replicas.md)
- [Read replicas: membership, plain reads and stock clients](read-replica-routing.md)
- [Node outages on real processes](node-outages.md)
- [JVM options](jvm-options.md)
- [The link emulator](link-emulator.md)
- [The load generator and the demo's load](load-generator.md)
- [Overload](overload.md)
- [Write order without clocks](write-order.md)
- [Due times for reads without a token](due-times.md)
- [Plain reads beside stalls](plain-reads-beside-stalls.md)
- [Key reservations](key-reservations.md)
- [Atomic updates in the core](atomic-updates.md)
- [Expiry and the row format](expiry.md), and [expiry without a write for each key](expiry-design.md)
- [Write admission](write-admission.md)
- [Pacing ordinary writes](write-pacing.md)
- [The cost of a write](write-cost.md)
- [CPU time of the replica and log threads](cpu-time.md)
- [Poll pacing](poll-pacing.md)
- [Fewer flow-control mechanisms](flow-control.md)
- [JIT compilation after the warm-up](jit-compilation.md)
- [Comparing with other stores](peer-comparison.md)
- [Peer security](peer-security.md)
- [An independent check of the promises](promise-check.md)
- [Updates and expiry in the promise check](update-promise-check.md)
- [The last check of the promises](last-promise-check.md)
- [The last check: seeds, scenarios and reproductions](last-check.md)
- [The last fixes of 0.4.0: what was fixed, found and left](last-fixes-of-0.4.0.md)
- [The older bugs, expiry and overload: what was fixed, found and left](older-bugs-of-0.4.0.md)
- [The first fixes of 0.4.0: what was fixed, found and left](first-fixes-of-0.4.0.md)
- [Client TLS and roles](client-security.md)
- [Named users](named-users.md)
- [Rotating secrets](rotation.md)
- [Bug 515: TLS at the connection limit](bug-515-tls-at-connection-limit.md)
- [Bug 517: the PING of an isolated node](bug-517-ping-of-isolated-node.md)
- [Metrics and draining](metrics.md)
- [Read fan-out](read-fan-out.md)
- [`FALLBACK`](fallback-reads.md)
- [What a replica must fetch, and when it may vote](recovery-protocol.md)
- [The request path](request-path.md)
- [The cost of a read](read-loop.md)
- [Client TLS in BoringSSL, and reconnect storms](native-tls.md)
- [Latency spikes on a half-idle node](latency-spikes.md)
- [Resident memory](resident-memory.md)
- [The row cache](row-cache.md)
- [Compressing cached values](cache-compression.md)
- [Writing rows to RocksDB](row-store.md)
- [Faults and the flash sale on separate machines](separate-machines.md)
- [The main job on separate machines](scale.md)
- [400 million items on 102 nodes](scale-102-nodes.md)
- [The main job with read replicas and near caches: a rehearsal](scale-rehearsal.md)
- [What separated the read tail from the network's](tail-latency.md)
- [The main job at full size, with read replicas and near caches](scale-full-size.md)
- [A thousand small machines](thousand-nodes.md)
- [A saturated node](saturation.md)
- [Heartbeats of an idle shard](idle-heartbeats.md)
- [Short time slices for the serving threads](time-slices.md)
- [Reads while every disk is slow](slow-disks.md)
- [Hour-long soaks](soak.md)
- [Review of changed fault tests](test-change-review.md)
- [The transport of the live stream](transport.md)
- [Parity instead of a third copy](stream-parity.md)
- [Warm-up before a node takes traffic](warm-up.md)
- [The write-ahead log and the proof that a disk is complete](write-ahead-log.md)
- [Reads of large values](large-values.md)
- [Faults of the host](host-faults.md)
- [Where stock clients assume Redis](stock-clients.md)
- [Hot keys, slow commands and large replies](diagnosis.md)
- [Moving slots between shards](slot-moves.md)
- [Resharding: the slot map, the command and the clients](resharding.md)
- [What a topology change costs a node at 300 shards](three-hundred-shards.md)

## Bugs

Each file `bug-NN-*.md` has one bug's finder, symptom, cause, fix, test and cost.

- [`CHANGES` showed a write before `GET` did](bug-changes-precede-plain-reads.md)
- [Concurrent `DEL`s both return 1](bug-1723-concurrent-deletes-both-count.md)
- [A rate limiter loses its TTL without a near voter](bug-2322-rate-limiter-loses-its-ttl.md)
- [The testers' scripts for updates, hashes and expiry](update-overload-scripts.md)
- [Merged reads bypass the value window](bug-2362-merged-reads-bypass-the-value-window.md)
- [A busy rate limiter loses its TTL](bug-2360-busy-rate-limiter-loses-its-ttl.md)
- [A grouped `PTTL` reports no deadline](bug-2300-grouped-pttl-reports-no-deadline.md)
- [redis-py forgets a restarted voter](bug-2321-redis-py-forgets-a-restarted-voter.md)
- [ioredis drops a restarted node](bug-2323-ioredis-drops-a-restarted-node.md)
- [Requests fail at a faulty voter](bug-1744-requests-fail-at-a-faulty-voter.md)
- [Deletes of large values get `BUSY`](bug-2061-deletes-of-large-values-get-busy.md)
- [A client that reads no replies delays drains](bug-2220-stalled-client-delays-drains.md)
- [An `@shard` scan at a node that missed a move](bug-1726-shard-scan-at-a-node-that-missed-a-move.md)
- [`INFO` counts no deadlines](bug-1727-info-counts-no-deadlines.md)
- [An expired write at lagging voters](bug-1721-expired-write-at-lagging-voters.md)
- [A row settles before its hold is reported](bug-1722-row-settles-before-its-hold-is-reported.md)
- The cost of updates and hashes: [oversized values](bug-1541-oversized-update-stops-shard.md), [large replies](bug-1540-update-replies-exhaust-heap.md), [updates](bug-1542-wide-hashes-stall-sequencer.md), [reads](bug-1543-hash-reads-stall-io-thread.md) and [replies](bug-1584-late-hashes-escape-reply-limit.md) of wide hashes, [overload](bug-1546-update-overload-gives-unknown.md), [reads between updates](bug-1549-read-ends-update-group.md), and [a lost reservation](bug-round-waits-for-lost-reservation.md)
- [A backfill confirmed lost rows](bug-1682-backfill-confirms-a-lost-row.md)
- [A forced init finalized an upgrade](bug-1644-forced-init-finalizes-upgrade.md)
- [Escapes in patterns](bug-1720-escape-starts-a-range.md)
- [An import missed the loss in a removed shard](bug-2046-import-misses-loss-in-removed-shard.md)
- [An import started over after an erasure](bug-2047-import-starts-over-after-erasure.md)
- [A waiting backup replaced the good file](bug-2060-waiting-backup-replaces-good-file.md)
- [`restore --shard` listed intact keys](bug-2063-restore-lists-intact-keys.md)
- The tools [hid a row behind a repeated event](bug-2340-repeated-sequence-hides-row.md), [took an old cluster for an erased one](bug-2341-earlier-cluster-counts-as-erased.md), [kept an earlier restore](bug-2342-second-restore-skips-rows.md), [deleted a truncated key](bug-2344-delete-takes-truncated-key.md) and [imported a nested object](bug-2345-nested-object-becomes-row.md)
- [A cancelled handshake](bug-1742-cancelled-handshake.md), and [a paused node in a reshard](bug-1801-paused-node-slows-a-reshard.md)
- [A scan omitted a renewed key](bug-2301-scan-omits-renewed-key.md)
- Open: [one lost disk beside a reboot stops imports](bug-2372-one-lost-disk-stops-imports.md)
- [An added shard hid the loss of an import's record](bug-2370-added-shard-hides-lost-job.md)
- [A snapshot's rounds stalled on a short disk](bug-2440-snapshot-rounds-stall.md)
- [An import stopped at a finalization](bug-1805-import-fails-at-finalization.md)
- [A malformed hash failed its batch](bug-2200-malformed-hash-fails-its-batch.md)
- [Promises that fixes had narrowed](narrowed-promises.md)
- [A slightly wrong wall clock moved every expiry](bug-2404-slightly-wrong-clock-moves-expiry.md)
- [Two voters follow a lagging wall clock](bug-2405-two-voters-follow-a-lagging-clock.md)
- [A summed `DBSIZE` after a reverted shrink](bug-2320-summed-dbsize-after-a-reverted-shrink.md)
- [A forged token delays no write](bug-1741-forged-token-delays-writes.md)
- [Three limits that follow from the design](bug-1743-token-from-just-before-a-cut.md)
- [An empty voter copied an excluded one](bug-2346-empty-voter-copies-excluded-voter.md)
- [A rebuilding donor passed on the record](bug-2371-rebuilding-donor-passes-on-the-record.md)
- [A second forced recovery was refused](bug-2343-second-forced-recovery-is-refused.md)
- [`IFVERSION` applied at another version](bug-2402-ifversion-accepts-an-earlier-version.md)
- [A read between two updates ignored `FALLBACK`](bug-2403-grouped-read-ignores-fallback.md)
- [A late read replica kept lost writes](bug-2347-late-read-replica-keeps-lost-writes.md)
- [`cluster_state` hid isolated voters](bug-2400-cluster-state-hides-isolated-voters.md)
- [A name with `@shard` changed `DBSIZE`](bug-2401-shard-name-changes-dbsize.md)
- [Updates and a small stream buffer](bug-2420-receipts-overflow-a-small-stream-buffer.md)
- [A cut link gave updates `UNKNOWN`](bug-2422-cut-link-gives-updates-unknown.md), and [a one-way cut failed them](bug-2423-one-way-cut-fails-updates.md)
- [`UNKNOWN` beside a healthy quorum](bug-1748-unknown-beside-a-healthy-quorum.md)
- [A false loss after a common start](bug-2424-false-loss-after-a-common-start.md)
- [A far voter made bursts get `BUSY`](bug-2421-far-voter-makes-bursts-busy.md)
- [The tools after an erased shard](bug-2040-tools-after-an-erasure.md)
- [A `FALLBACK` session went backwards](bug-2022-fallback-session-goes-backwards.md)
- [Adding a user broke the tools](bug-2062-secrets-breaks-tools-without-tls.md)
- Security: [scan cursors](bug-1563-scan-cursor-reveals-keys.md), [compression](bug-1736-compression-reveals-values.md), [leases](bug-1737-leases-list-unreadable-keys.md), [revocation](bug-1738-invalid-file-blocks-revocation.md), [connections without a login](bug-1739-unauthenticated-connections-fill-the-limit.md)
- Open: reshards that [fail forwarded writes](bug-1663-reshard-fails-forwarded-writes.md) or [are slow under expiry](bug-1704-reshard-is-slow-under-expiry.md)
- [A check of generations and job records](check-of-generations-and-job-records.md)
- [Independent checks, and untried leads](independent-checks.md)
- [A check of the write order and due times](check-of-write-order-and-due-times.md)
- [A check of compression, TLS, expiry and the rolling upgrade](check-of-compression-and-upgrades.md)
- [A check of bulk loads, catch-up and upgrades](check-of-bulk-loads-and-upgrades.md)
- [Leads in storage](storage-leads.md), and [in imports](bug-import-leads.md)
- [Building the catalog from the manual alone](manual-trial.md)
- [Contradictions between the documents](contradictions.md)
- [What the fixes cost together](cost-of-fixes.md)

## Past runs

- [The last builds of 0.3.0, timed](results-0.3.0.md)
- [Results up to release 72d2396](release-results.md)
- [Figures that the manual had for builds before 0.2.0](earlier-figures.md)
- [939 nodes on 1,000 machines, and 48 on one](many-nodes-results.md)
- [The estimator with the error budget](estimator-results.md)
