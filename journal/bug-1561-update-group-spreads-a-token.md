# Bug 1561: an update group spread one session's invalid token

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** Two sessions of one Java client updated a key at once, and one had imported a token with a future clock. From then on, the reads of all sessions took a quorum: 66 ms instead of 0.14.

**Cause.** A connection's tagged updates of a key form one `UpdateGroup`, whatever their sessions. The group merged every member's token into the first, and that into every reply. The client trusts a clock that a reply has beyond the session's own token, so the clock entered the token that all its reads carry.

**Fix.** A group has a token of its own, which starts empty and takes only the answering replica's clocks. Each member's reply has its own token and those clocks. A forwarded group carries the empty token, since no write depends on one. The fix is in the node, so it covers released clients.

**A regression.** The first fix passed the group's token to its members only in their lane. An update with a request id has none, so the reply to a Java client or a forwarding node lacked the update's clock, and the session could then read an older row.
Seed 2063 showed that as `UPDATE_ORDER`, after 1,000 other seeds had not. Such an update now uses its own token (`tokenOfASingleUpdateCoversItsVersion`).

**Cost.** One token for each update; not measured.

**Test.** `SessionTokenCheckTest.updateGroupKeepsEachSessionsToken`, with the invalid token at each position of the group.
