# A check of compression, TLS, expiry and the rolling upgrade

A model that wrote none of these features tested a build from shortly before `a3f756b7` on real processes and three cores, with a checker of its own, which is not in the repository.
It found bugs [1150](bug-1150-earlier-near-cache-returns-an-expired-key.md) and [1151](bug-1151-unmeasured-links-shift-expiry.md), and no lost write, corrupt value or stale read at confidence 1.

The load had values of up to 1 MB with checksums, mostly JSON, in pipelines and bulk writes, 70% of its connections over TLS. From the finalization on, it had counters and expiring keys too.
Links lost 1% of their packets. Each of the first three runs ended by reading every row that was written once at every node, and by comparing `DIGEST`. The checker was not itself tested with planted bugs.

| Run, one each | Checked answers | Result |
|---|---|---|
| From 0.2.0, back, forward again and finalized, with an empty disk on each release; then kills, more loss and a wrong wall clock | 1.2 million | Passed |
| The same upgrade with read replicas and two Java clients, one with a near cache; then pauses, one-way cuts and an empty disk | 4 million | Passed |
| Three reshards from a shard that leads by an hour, with both Java clients | 1 million | Four reads returned a key over 25 ms after its deadline, probably bug 1151 |
| Expiry under pauses of up to 0.2 s; at a round trip of 1.4 s; and on a leading shard with one wrong wall clock beside a pause or cut | 1 million | Passed, with a tolerance of 25 ms |

On a later build with the fix of bug 1150, that bug's script passed twice. So did the load under kills, pauses, cuts and an empty disk (0.9 million answers), and expiry under two pauses of 33 s.
With a shard's time an hour ahead and an hour behind, `KEYS`, `CSCAN`, `DBSIZE`, `backup` and `restore` kept the deadlines of four keys.

## Untried leads

- After a pause of over 30 s, the peers' offsets have aged out, and queued packets give upper bounds that are too low. The deadline clock may step back until a fresh packet arrives. The run above paused only a voter that was not the sequencer.
- A near cache's deadline is converted with the node's current lead, even if the row is final or comes from another shard.
- The changes feed on a leading shard.
- A reshard or two shards during the upgrade, and an upgrade of installed archives with passwords and required TLS.
- Certificate chains and other key types under BoringSSL.
