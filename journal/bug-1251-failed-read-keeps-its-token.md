# Bug 1251: the token of a failed untagged read fails later reads

Open. It gives no wrong answer.

## Symptom
In a region that is cut off, an untagged `CGET key FALLBACK 5 SESSION token` gets `DEADLINE` if the token is from a later write in another region. A later untagged `CGET key FALLBACK 5` on that connection fails too, although it passes no token. If the first read has `TAG`, the second succeeds.
On a pooled connection, one user's token so fails the reads of others. `FallbackTest.knownIssueTokenOfAFailedUntaggedReadFailsLaterReads` shows both cases on virtual time.

## Cause
An untagged command's `RequestSettings.token` is the connection's own object, and `OptionParser.parseToken` merges `SESSION` into it while parsing. Nothing can take it out again. From the code, not from a run: every later untagged reply with a token includes it, and so does a command that fails on a later option.

## What the promises require
Promise 4 covers what a session has read or written, and a failed read has read nothing. [Commands](../docs/commands.md#order-on-a-connection) says that untagged commands form a session, but not that a failed command's token joins it. So no promise needs the merge. Two guides describe it as a limit.

## Options
None was built.

| Option | Assessment |
|---|---|
| Merge the token only when its read succeeds | Unsafe. Commands on different keys overlap, so in the pipeline `CGET a SESSION token`, `CGET b`, the second could be answered first, without the token. Its reply would follow one that covers a newer `b`. |
| Restore the connection's earlier token after a failure | Unsafe. It also drops the clocks of replies that completed meanwhile. |
| Keep the tokens of outstanding reads apart. A command uses the connection's token and those; a read merges its token only when one of its keys succeeds. | Appears safe, but is not small: replies, forwarding and update groups all share the one token object. Reads that arrive while the failing one is outstanding would still fail. A write must merge its token after `UNKNOWN` too. |

`TAG` avoids the bug, and so does the Java client.
