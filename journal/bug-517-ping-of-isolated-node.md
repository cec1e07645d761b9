# Bug 517: an isolated node answered PING with PONG

A load balancer that checks with `PING` kept sending requests to a node that could answer no default read.

The obvious fix, `LOADING` whenever the node hears too few voters, is wrong for a regional cut. Every node of the region would fail its check at once, and `FALLBACK` reads exist for exactly that case.

So an isolated node probes its region's copies of up to three shards, four times a second:

| The other nodes | Conclusion | `PING` |
|---|---|---|
| One is healthy | The region's links work. | `LOADING` |
| All are silent | One fault at this node explains that. | `LOADING` |
| They are isolated too, are loading, or refuse connections | The region is cut off, perhaps during a restart. | `PONG` |
| There are none | This node is the region. | `PONG` |

A refusal must differ from silence. Otherwise, restarting one of two nodes in an isolated region would remove the other from service.
The rule is still wrong after a double fault: in an isolated region whose other surveyed hosts are all powered off, the survivor says `LOADING` (bug 1749).
No rule at the node can fix that. It receives exactly the same packets as a node whose own links to its peers have failed, which must say `LOADING`. `IsolationTest` has it as an expected failure.

`/ready` keeps its meaning, since a balancer across regions needs it. `/ping` gives the new verdict over HTTP. `cluster status` shows such a node as `serving`, as before.
