# Bug 512: a peer's new address is used after 27 s

The JDK cached an address for 30 s and a failure for 10 s, and `PeerLinks` looked its peers up every 10 s. `NameResolution` now sets both cache times to 1 s, and `PeerLinks` looks up every 2 s.

The Java client still depends on the `networkaddress.cache.ttl` of its application's JVM, which a library must not change.

`network/new_address_is_used_late.py` fails on release e6180f52: the restarted node is not ready 10 s after it listens.
With one change of address it passed once on that release, on busy cores, so it now makes two.
