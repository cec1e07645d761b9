# Bug 84: the forwarding test accepted errors

A model's review of the test history found that 43c5656f let `ReshardEndToEndTest` accept "was paused", and replaced plain `SET` and `GET` by commands with a deadline of 30 s.

The test is as it was before: plain commands, the default deadline, no error and no resend.

[Bug 6's fix](bug-06-abandoned-write.md) lowered the stall that refuses a waiting write from 300 to 100 ms. For a while, this test and the server's `TestClient` sent such a write again.
That also excused a node that blocked its own thread for any time, so both resends are gone. A host that stalls an I/O thread for 100 ms can therefore fail these tests.
This one [fails on two cores](bug-82-unsteady-tests.md#the-whole-suite-on-two-cores), with errors that the resend did not cover either.
