# Replacing a node

**Problem.** Recovery already handles a replica that returns with an empty disk. A replacement is that, plus a new address, plus
one new danger: "dead" is a guess. Incarnations do not settle it. They follow the wall clock, so an old node that restarts outranks its
successor. Worse, the old node and one peer with an outdated topology file can prove their disks complete to each other, and form
a write quorum beside that of the new node and the other peer.

The options below were reasoned about; only the last was built.

| Option | Verdict |
| --- | --- |
| Change only the address | Leaves the second quorum possible. |
| Put the members in the shard's fingerprint | Safe, but both survivors restart their replicas while the third is dead: an outage. |
| Derive each link's keys from its two ends | Shuts the old node out. A survivor that loses its disk and starts from an old file could still catch up from the old node and the other survivor, and miss the new node's votes. |
| The same, and the members in the catch-up handshake | A fetch is skipped when a stream starts below `visibleThrough`, so this check is not always reached. |
| **Derive all of a shard's datagram keys from its members** | Chosen. Needs no change in `core`. |

## Why it is safe

1. A node stores a replacement in its data directory before it uses it. A disk that proves itself complete therefore knows it.
2. The new node starts empty, so it votes only after catching up from N-W+1 peers, all of which have the new keys.
3. At most W-2 peers remain for the old node: too few to write, and too few for the N-W watermarks of a read if W <= N-W+1.
   For larger W, the command demands `--force` and a machine that is powered off.
4. A node that starts with outdated members can exchange no datagram with an informed peer, and so cannot recover.

Changing keys would cut the link between the two survivors until both have heard, and for a handshake after that. So their established
sessions stay in use beside the new ones, for 1 s after the other side shows the new keys and 10 s at most. They accept no handshake, so
a restarted process cannot use them.

Review after the first passing test found two holes, neither of which that test reached:

- A recovering node that had caught up from the old node, and then learned of the replacement, counted that for the successor. It now
  starts its recovery again.
- With the address changed before the keys, an empty new node could serve a fetch that the old node's echo then confirmed. The keys now
  change first.

Following the runbook found a third: the command accepted a peer that answered but was itself catching up on an empty disk.

## Independent review

A review against the five promises found two more faults. `NodeReplacementTest` failed on each before its fix, and also covers the first two
holes above.

**The old node broke promise 4.** A token has one entry per region, and a replica ignores its own region's entry, since it issued it. After a
replacement two nodes claim that entry. A session wrote at the new node, read with `CONFIDENCE 0` at the cut-off old one, and got the older
value. Any higher confidence hid this, because the old node's gap refuses those reads; the end-to-end test therefore passed.

| Option | Verdict |
| --- | --- |
| Treat the own entry as foreign once the gap is large | Rests on time, not causality, and fails `CONFIDENCE 0` sessions at any isolated node. |
| Name the issuer in the entry's low bits | Merging by maximum loses it, as does a token shared among shards. |
| **The new node also puts the clock at which it began to vote into another region's entry** | Chosen. The old node's streams ended below that clock, so it waits and fails. All members are past it, so nobody else waits. The token's format is unchanged. |

One more case was found by reasoning only: bulk transfers are not keyed by the members. An old node whose fetch from a peer ends after the
new node began to vote is past that clock too. It can then reach that peer, so it learns of its replacement within seconds.
That case is closed by a bound: a fetch raises `visibleThrough` no further than the highest clock in a peer's packet, and packets are keyed by the members.
`CatchUpBoundTest` checks the bound; the whole sequence was not reproduced.

**A retired node could forget its retirement.** Between learning of it and exiting, it merged further topologies into the one from before,
and stored the result. It then started again without complaint, though still shut out by the keys.

No lost write and no stale certain read could be constructed on paper from peers that learn at different times, outdated files, or
successive and concurrent replacements, at 2 of 3 and 3 of 5. At 3 of 5 an uninformed peer keeps its sessions with both the old node and informed
peers for up to 10 s. There the incarnations that the donors list void the old node's votes, as after a restart.

`FiveRegionReplacementTest` covers that case, with writes and certain reads at all four kinds of node. It found no wrong answer, but a cost
that the reasoning had missed. The uninformed peer relays incarnations both ways, so the old node and the new one supersede each other
until the overlap ends, and the new one may reopen once more when that peer learns of the replacement (2 of 11 runs). The old node
cannot recover from one peer, so it never votes again. The new node forwards meanwhile, so this was left.

## Spreading the topology

"The higher version wins" can undo a replacement: two operators build versions 2 and 3 from version 1. So each node entry carries the version
in which it joined, and a merge takes the later entry per shard and region.

A steady poll would cost every node a TLS handshake every few seconds. Since the keys change, any member that missed a replacement has
a silent peer, so only then do nodes ask often (after 1, 2, 4, then every 8 s). Otherwise they ask one random node a minute.

## Measured

Commit fe9c978, two shards of processes on loopback with client TLS and `warm_up=false`, on cores 22-31 of 32 vCPUs of AMD EPYC that other
work overloaded (load average 62). `./currant bench FILE --topology conf/topology.json --seed 1` ran 10,000 reads/s and 600 writes/s of the
standard mix and sessions on 200,000 keys, while one node was killed and replaced at another IP address.

| Measure | Result |
| --- | --- |
| Promises | All kept, over 1,016,914 reads |
| The new node served | 4.9 s after its replica opened |
| Failed reads after the benchmark's warm-up | 0 |
| Failed writes after it | 43, all in the replaced node's region; 42 of them in the 10 s in which the new node began to serve, with a cold JVM |

Read p99 was 24 to 36 ms in all regions, which says more about the machine than about the replacement. `ReplaceNodeEndToEndTest` freezes the old
node instead, then resumes it, restarts it, and starts it together with a wiped peer that has the old topology file.

A second run (commit fa76295, seed 2, one shard, 50,000 keys, the default warm-up, load average 33 to 44) also kept every promise over
969,176 reads. No read failed, and the 2 writes in flight at the kill were `UNKNOWN`. Read p99 was 6.1 to 7.1 ms, and 13.6 ms in the worst
10 s. The new node served 3.4 s after its replica opened.
