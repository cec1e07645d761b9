# Bug 1801: a paused node slows a reshard (open)

**Found by** a model that [tested the operator's tools](independent-checks.md#untried-leads).

**How it showed.** With one node paused, `cluster reshard --dir` took over a minute for a move of 17 s.

**Cause.** Each exchange of the topology waits for all its nodes, and a paused one takes the timeout of 5 s. A reshard makes several in a row for each step. The move itself does not wait for the command.

**Options,** by reasoning. Neither was built, since both change what the command's consensus hears in order to save time in a fault.

| Option | Risk |
| --- | --- |
| Return once a majority has answered | A majority counts only with recovered voters, so each exchange needs a probe. A merely distant voter would miss steps. |
| A shorter timeout after a node has missed one | A node behind a slow link would never answer in time again. |

**Test.** `TopologyPublisherTest.knownIssueEachExchangeWaitsForTheTimeoutOfAPausedVoter`.

## No bug

`cluster status --check` passed while a node alternated between running and stalls of 1.5 s. The command probes each node once, and a node is `unresponsive` only after 2 s, as documented. Stalls show in the [metrics](../docs/monitoring.md).
