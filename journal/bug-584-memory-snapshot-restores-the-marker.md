# Bug 584: a memory snapshot restores the proof that a disk is complete (open)

**Found by** a model's reading, and shown on real processes by copying a stopped voter's data directory and marker. No virtual machine was used.

**How it showed.** Voters a and b saved a write while c was down. a was restored to before it, and b was stopped. a and c then served, and a `QUORUM` read said missing. Without the marker, they waited for b.

**Cause.** The marker lives in memory, so that a copy of the disk cannot contain it. A snapshot of the whole machine does, with the same boot id.

**No complete fix is known.** a and c have exactly the files, memory and packets of a run in which a was merely stopped or suspended for that time, and they must serve in that run.

| Option | Why not |
|---|---|
| Trust no marker | Every restart would need both peers. A snapshot of a running process would still vote. |
| Let the marker expire | The same cost after any longer stop, and it rests on the restored machine's wall clock. |
| Let peers remember each voter's highest watermark, and refute a disk behind it | c heard nothing after the snapshot here. It would cover older snapshots, at the cost of a durable clock per peer. Not built. |

The runbook says to restore only the disk.

**Test.** `testing/reproductions/restored_marker_proves_old_disk.py` is the expected failure.
