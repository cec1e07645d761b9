# Bug 84: the forwarding test accepted errors

A model's review of the test history found that 43c5656f let `ReshardEndToEndTest` accept "was paused", and replaced plain `SET` and `GET` by commands with a deadline of 30 s.

The test is as it was before: plain commands, the default deadline, and no error. It passed 9 of 9 runs on 16 shared cores, with no change to the system for it.

[Bug 6's fix](bug-06-abandoned-write.md) then lowered the stall that refuses a waiting write from 300 to 100 ms, so a busy host could fail the test by documented behavior.
The test, and the server's `TestClient`, now send a write once more if it got exactly that refusal and the client itself measured that wait. They do so at most twice per test or connection, and any other error fails them.
So the test is not fully restored: it cannot tell a stalled host from a node that blocks its own thread for 100 to 300 ms. Before that fix, such a block passed too.
