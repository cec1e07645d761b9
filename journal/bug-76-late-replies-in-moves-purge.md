# Bug 76: late replies in the promise check of moves and purges (open)

**Found by** the project's own runs.

**How it showed.** On idle cores it failed with the exception of bug 42. On busy cores it had 424 late replies.

**Cause and fix.** [Bug 42](bug-42-crash-loop-after-shrink.md) is fixed. The run was not repeated, and the late replies were not examined.

**Test.** `promise-check/run --scenario moves-purge --seed 1067 --phase freeze_nodes --phase isolate_region_across_move`. It depends on the machine's load, so CI does not run it.
