# Stale reads when all wall clocks step together

Found by the model tester for the gate and clocks. All wall clocks stepped by 1 s, with 80 ms of link asymmetry and a stall: 16 of 25 trials had stale reads at confidence 1.

## Cause
A node sees its own step at once, and its peer's one link delay later. In between the wall clocks seem to disagree. `PeerClock` could adopt that offset, found it
impossible, and fell back to the link's midpoint, which is wrong on an asymmetric link.

## Fix
A measurement is adopted only if the wall clock offset was stable too, for longer than a round trip. Until then the earlier one stays in use.

## Test
`PeerClockTest.simultaneousWallClockStepIsNotAdopted`

## Cost
Reasoned: a step delays the next measurement by a few hundred milliseconds.
