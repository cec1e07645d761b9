# Bug 80: one slow disk fails requests (open)

**Found by** the project's own runs.

**How it showed.** With 550 ms per flush on one disk, 1,106 items failed.

**Cause and fix.** Not examined yet, and not run again since 9bc03b84.

**Test.** The runs in [slow disks](slow-disks.md) and [separate machines](separate-machines.md). CI has none.
