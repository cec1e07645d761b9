# Bug 512: a peer's new address is used after 27 s

The JDK cached an address for 30 s and a failure for 10 s, and `PeerLinks` looked its peers up every 10 s. `NameResolution` now sets both cache times to 1 s, and `PeerLinks` looks up every 2 s.

The Java client must not change the `networkaddress.cache.ttl` of its application's JVM.

| option for the client | verdict |
| --- | --- |
| JNDI's DNS provider | It ignores hosts files and search domains. |
| Nodes report their peers' addresses | Their DNS view may differ from the client's, and it needs a protocol change. |
| **Change the case of the name's letters** | Chosen. The JDK's cache is case-sensitive, and name services are not. Only the names of unreachable nodes change, once per topology refresh. |

A name of n letters has 2^n spellings, so one with under five letters can still meet a cached entry during a long outage. A JDK that folded the case would bring the old delay back; `NewAddressTest` would show that. It failed before the change.
A wrong guess: every resolver ignores case. That of `jdk.net.hosts.file` does not, so a failed lookup is repeated with the original spelling.

`network/new_address_is_used_late.py` fails on release e6180f52: the restarted node is not ready 10 s after it listens.
With one change of address it passed once on that release, on busy cores, so it now makes two.
