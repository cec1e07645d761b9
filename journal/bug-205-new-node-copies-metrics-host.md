# Bug 205: a new node got another host's metrics_host

**Found by** a model tester's reading. The test showed it in the generated file.

**Cause.** `replace-node`, `reshard` and `add-read-replica` adapted only `listen_host`. A node cannot bind another host's address, and exits.

**Fix.** A `metrics_host` that is a node's host in the topology becomes the new node's host, also if one is a name and the other its address. Loopback, wildcard and other values stay, since the port has no password and must not move to a more public interface.

**Test.** `NodeReplacementTest.metricsHostFollowsTheNodeOnlyIfItWasTheAddressOfTheTemplate` in `cluster`.

**Cost.** Name lookups, if `metrics_host` is not loopback.

**Limit.** The address of another interface is copied, since the new host's cannot be derived. That node exits at its start.
