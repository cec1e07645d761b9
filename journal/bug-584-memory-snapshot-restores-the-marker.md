# Bug 584: a memory snapshot restores the proof that a disk is complete (fixed in part)

**Found by** a model's reading, and shown on real processes by copying a stopped voter's data directory and marker. No virtual machine was used, for the bug or for the fix.

**How it showed.** Voters a and b saved a write while c was down. a was restored to before it, and b was stopped. a and c then served, and a `QUORUM` read said missing. Without the marker, they waited for b.

**Cause.** The marker lives in memory, so that a copy of the disk cannot contain it. A snapshot of the whole machine does, with the same boot id.

**A wrong guess** was that a and c have the same input as in a run in which a was merely stopped. That holds for the copied files. A restored machine also continues at the clock readings of its snapshot.

**Fix.** A disk's proof no longer counts after any of these:

| Evidence | Who sees it | Action |
|---|---|---|
| A peer echoes a send time in the future, or knows a later incarnation. | The restored process | It withdraws its proof, and restarts its replica. Before, it ignored the first, and restarted with its proof after the second. |
| The kernel's boot time has changed, as it does with any step of the wall clock. | The marker, at the next start | The disk is unproven. |
| A voter's wall clock has jumped ahead by 5 s, and not every voter has answered it since. | A recovering voter, from the `DiskReport` | It counts that disk as unproven, so c waits for b. |
| A voter's wall clock lags 5 s behind another's. | The same | The same |

**What remains.** The snapshot must be from after c last heard a, b must be unreachable, and one of these must hold:

- The hypervisor advances all of the guest's clocks at the restore, or someone copies the marker, as the script does. The input then equals that of a stopped process, which must serve.
- c was cut off and not restarted, and a's process was running, so nobody recovers. The input equals that of a pause that the hypervisor hides.

| Rejected by reasoning | Why |
|---|---|
| Stop voting after a hidden pause until every voter has answered | A live migration beside a dead region would stop the shard. |
| Trust no marker, or let it expire | Every restart, or every longer stop, would need both peers. A snapshot of a running process would still vote. |
| Bind the marker to its inode | The script would pass, but a real snapshot restores the inode too. |

**Tests.** `RestoredSnapshotTest`, `RestoredReplicaTest` and `CompletenessMarkerTest`. `testing/reproductions/restored_marker_proves_old_disk.py` stays the expected failure.

**Cost.** While one voter is down, a restart now also waits for it if the two others' wall clocks differ by 5 s, or one has stepped. `PING` says so, and `FORCERECOVERY` ends the wait.
The marker of an earlier release proves nothing, so the first start after that upgrade needs every voter.
