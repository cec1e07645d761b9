# Bug 53: one pause refused a connection's writes for good

Found by the model tester for RESP and stock clients.

**Symptom.** After a pause of 400 ms, a client that pipelined 200 `GET`s and a `SET` never had another write accepted.

**Cause.** The refusal ends when the socket is seen empty. That observation was dropped if the connection was paused, which each of these pipelines did by using up its work quantum.

**Fix.** The observation is kept, and takes effect once the buffered commands have run. A client that keeps its socket full had the same problem.
Its refusal now ends after as many bytes as the receive buffer and a send buffer of 4 MiB can have held.

**Test.** `NodeFaultTest.writesResumeAfterAStallAlthoughEachPipelinePausesItsConnection`. With the tester's load, no write succeeded for 0.6 s, including the pause.

**Cost.** By reasoning, one `getsockopt` per 64 KiB of input, only while a connection's writes are refused.
