# A round waits for a grant whose request was lost

The simulation found it, in seed 2593 at 64ca18af. Release 0.3.0 has the same code.

## Symptom
All updates of one key got `UNKNOWN` for 3.5 s after the last fault had ended. They resumed when an update with a deadline of 5 s expired.

## Cause
The sequencer's stream to a voter was replaced while it held a reservation. The new stream lists the reservation only as a copy, which gets no grant. The voter was reachable, so the round waited until the last deadline of its batch, which can be 60 s away. A key has one round at a time.

The first suspect was [the window of attempts](bug-1546-update-overload-gives-unknown.md), but it had refused nothing in that run.

## Fix
A round no longer expects a grant from a voter whose outgoing stream has changed since the batch was opened. If no quorum remains, its attempts are refused and repeated at once. That can cost a needless repetition after a stream was replaced.

## Test
`LostReservationTest`. With the fix, the seed's updates of that key are the same up to the stalled round, and the seed passes.
