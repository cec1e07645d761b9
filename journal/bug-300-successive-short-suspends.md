# Bug 300: two short suspends in turn lose a write (open)

**Found by** the developers, from seed 9129084. That seed passes now, but its cause remains.

**How it showed.** In a scripted simulation with `ack_hold=off`, two suspends of 40 ms in turn lost a write.

**Attempt, not merged.** A proof by stream needed every peer, and a silent voter's stamps were bounded after 500 ms. In the simulation that fixed this case and the tester's case of [bug 220](bug-220-slew-confirms-low-stamp.md), but not stops of 25 ms. It had neither the whole suite nor a run on real processes.
