# Bug 82: a failover between near regions never ended

**Found by** `ReplaceNodeEndToEndTest`, in which a new voter got no write for two minutes. Two testers, both models, traced it at 94ced6fb. **Fixed.** [The other unsteady tests](bug-82-unsteady-tests.md) had the same number.

**How it showed.** After six pauses of 30 ms, a ready voter coordinated 0 of 3,132 writes in the next 20 s. The regions had no link delay, as availability zones nearly have.

**Cause.** Requests leave a region when a hedge that starts 8 ms late wins. They returned only when the local copy won 32 of 33 *simultaneous* races. An equally near copy wins about half of those. A busy client reads local replies first, which is why the test passed on a loaded machine and failed on a quiet one.

| option | verdict, by reasoning |
| --- | --- |
| Start the remote attempt of a trial 8 ms late | Leaving would then make reads slower, which the failover exists to prevent. |
| A local reply wins if it comes within 8 ms of the read's start (a tester's prototype) | A delay that both copies share, such as the sender's own stall, again makes the race a coin toss. It also changes the rule between distant regions. |
| **A local reply wins if it follows the remote one by less than 8 ms minus that region's round trip** | It compares only the two attempts. From a round trip of 8 ms on, nothing changes. |

The router now needs the local reply of a read that has finished. The Java client always reported those. A forwarding node kept only its last such read, so under load it would have counted the timely replies and missed the late ones. It now keeps each until its reply or its deadline.

A replaced voter needs no reset of the failover: its successor wins the trials.

**Cost.** Between near regions, requests return to a copy that is up to 8 ms slower than the other region's. That is the delay at which they leave.

**Test.** `ShardRouterTest.requestsReturnFromAnEquallyNearRegionUnlessTheLocalCopyIsSlow` fails without the fix. Both testers' scripts pass. The forwarder's late replies have no test of their own.
