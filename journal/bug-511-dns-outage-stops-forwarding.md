# Bug 511: a DNS outage stops forwarding

Replication links kept a peer's last address. Forwarding links, topology exchanges, slot moves and tools looked the name up for each connection, and failed.

All of those lookups pass through the JDK's address cache, which can keep an expired entry while lookups fail (`networkaddress.cache.stale.ttl`).
`NameResolution` sets that for every `./currant` process. A resolver class of our own would have had to be passed to each caller, and a new caller could forget it.

The Java client changes no property of its application's JVM. It already keeps the last addresses in its topology.

`network/dns_outage_stops_forwarding.py` was an expected failure. It tests SERVFAIL. A DNS server that does not answer is untested: the thread that refreshes an entry then waits for the resolver's timeout.
