# Bug 112: replaced voters form a second cluster

**Found by** the model tester of the operator's tools.

**How it showed.** All three voters were replaced in turn. The old data directories were deleted, and the old services started again. They served an empty shard under the same cluster id, and acknowledged writes.

**Cause.** That of [bug 8](bug-08-removed-shard-serves.md), but in shard 0, and no node that they know is left to tell them.

**First fix, since removed.** A node records its start in `.NAME.started`, beside its data directory `NAME`. The first name had no leading dot, and matched a script's pattern `data*`. With that file and a new directory, it waits for a voter that has opened its own. So a shard that has lost every directory no longer starts empty by itself.

That file lies on the data disk. A host that loses the disk, as with a cloud's instance storage, keeps its secrets, so a second copy lies beside the cluster secret, in `.started/`. The systemd unit makes that one directory writable; it was checked with `systemd-analyze verify`, and not run.

A model tester showed that one voter without a record still released the others, by opening its empty directory. A peer now counts only once it has data.

**What remained.** It takes all voters of a shard. Hosts that are installed again from the original `conf/`, or could write neither copy, have exactly the files and reachable peers of their first start, at which they must serve. A node's behavior depends only on its files, its messages and its clocks. The first two are equal in both cases, and a first start may happen at any date. So whatever rule keeps these nodes from serving also keeps a new cluster from serving.
A separate command that creates a cluster, or an age limit on the generated files, would tell the two apart, but would break deployments that follow the released docs.
The successors could also keep calling the former addresses, as [bug 192's](bug-192-emptied-shard-claims-moved-slots.md) fix does among current members. That fails across any cut, and would never end, although the addresses may be other people's by then.

**Fix.** [`cluster init`](shard-generations.md) is that separate command. Empty disks never form a shard, and the start records are gone.

**Tests.** `MissedMoveTest.erasedVotersDoNotFormAnEmptyShard`, and `testing/reproductions/erased_voters_form_second_cluster.py`, which fails at e6180f52.

**Cost.** One more command for a new cluster.
