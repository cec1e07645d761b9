# Bug 1733: a DNS server that does not answer

[Bug 511](bug-511-dns-outage-stops-forwarding.md) kept a name's last address while lookups fail. The JDK still refreshes an entry on the thread that asks for it, which waits for the system resolver's timeout if the server is silent.
That delayed each new forwarding connection, and the thread that reopens a node's storage. A model found this by reading the journal.

`BoundedResolver` refreshes a known name on a thread of its own, and returns the last addresses after 200 ms. It is installed as the JDK's resolver, so no caller can forget it. A name's first lookup still waits.

A server that is slower than 200 ms makes a new address take effect one refresh later.

**Test.** `BoundedResolverTest`. With `network/dns_outage_stops_forwarding.py --silent`, forwarding resumed 0.3 s after a cut. That variant was not run without the fix.
