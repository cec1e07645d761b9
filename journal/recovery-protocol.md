# What a replica must fetch, and when it may vote

## Problem
A stream's watermark means something only if the receiver holds all that the sender voted for before the stream began.
After every restart and every stream overflow that must be re-established cheaply, even if the sender's disk was replaced.

## Options (on paper)
1. **A cursor per peer into that peer's log.** Positions are reused after an old disk is restored, so logs need lineage ids.
   Rows that a peer imported as a snapshot are in nobody's cursor, so each recovery would force a snapshot on the others
   too, and a recovering node would need one from each peer.
2. **"Every version up to F".** Wrong: an entry with an old version can become saved an hour later, when its coordinator returns.
3. **One clock value, `visibleThrough`: every entry whose W votes were cast by then is visible here.** Chosen. It is a
   statement about the shard rather than about a donor, so snapshot chunks can come from different donors, a fetch from one
   peer makes the second peer's fetch tiny, and a healthy replica needs no fetch at all when a peer restarts: its other
   stream moves the value past the new stream's start within milliseconds. It is also the fast test for session tokens.

Bulk transfer carries saved rows only. Pending entries always travel at the head of the stream, so no vote is ever
implied by a file.

## Traps found while designing
- Watermark clocks must stay below the batch in flight, or a receiver would claim a vote that is not in the stream yet.
- A restarted node with a rewound wall clock could vote below a value that a peer already claims. Hence the 1 s
  reservation, and five small flushes a second on an idle node.
- "N-W+1 peers" is not enough at N=5 when one of those peers is itself recovering from an empty disk. The rule in
  `Recovery` counts unproven disks instead, and covers first boot and total power loss with no special case.
- A session may have read an entry that the restarted node recovers as pending, so the node votes first and answers only
  when those are saved.
- Relaying every unknown entry loops for ever once link delay exceeds the time for which versions are remembered. An old
  entry that is already saved is stored without a vote.
