# Bug 620: an idle forwarding link to a rebooted machine failed its first request

**Found by** the first simulated runs with servers: 2 of 700 seeds.

**How it showed.** A machine lost power, and so closed no connection. Seconds after it served again, the first request that another node forwarded to it got `UNAVAILABLE`, although it was the only replica that could answer. By reading, a write would have got `UNKNOWN`.

**Cause.** A forwarding link is probed only while it has requests. The first request after an idle time went out on the dead connection, on the strength of the last probe, however old. The reset that followed then counted as the target's refusal, and as its outage for 100 ms.

**Fix.** A write waits for a probe if its link has had none for 200 ms. A read still goes at once. If such a connection ends, the link reconnects immediately, and its reads may go to the same node again.

**Cost,** by reasoning. The first write on an idle link takes one more round trip, usually within the region.

**Test.** The check `UNEXPECTED_ERROR` of the runs with servers, in which a crashed machine sometimes closes no connection. None of 3,000 showed the bug afterwards. `ForwarderTest.writeAvoidsANodeThatDiedWhileItsLinkWasIdle` covers the write.
