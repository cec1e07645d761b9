# Bug 84: the forwarding test accepted errors

A model's review of the test history found that 43c5656f let `ReshardEndToEndTest` accept "was paused", and replaced plain `SET` and `GET` by commands with a deadline of 30 s.

The test is as it was before: plain commands, the default deadline, and no error. It passed 9 of 9 runs on 16 shared cores, with no change to the system for it.
A host that stalls a node still fails it, since the node must then refuse the writes that waited.
