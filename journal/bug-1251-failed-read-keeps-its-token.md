# Bug 1251: the token of a failed untagged read fails later reads

Fixed. It gave no wrong answer.

## Symptom
In a region that is cut off, an untagged `CGET key FALLBACK 5 SESSION token` gets `DEADLINE` if the token is from a later write in another region. A later untagged `CGET key FALLBACK 5` on that connection fails too, although it passes no token. If the first read has `TAG`, the second succeeds.
On a pooled connection, one user's token so fails the reads of others.

## Cause
An untagged command's `RequestSettings.token` is the connection's own object, and `OptionParser.parseToken` merges `SESSION` into it while parsing. Nothing can take it out again. From the code, not from a run: every later untagged reply with a token includes it, and so does a command that fails on a later option.

## What the promises require
Promise 4 covers what a session has read or written, and a failed read has read nothing. [Commands](../docs/commands.md#order-on-a-connection) says that untagged commands form a session, but not that a failed command's token joins it. So no promise needs the merge.

## Options
| Option | Assessment |
|---|---|
| Merge the token only when its read succeeds | Unsafe. Commands on different keys overlap, so in the pipeline `CGET a SESSION token`, `CGET b`, the second could be answered first, without the token. Its reply would follow one that covers a newer `b`. |
| Restore the connection's earlier token after a failure | Unsafe. It also drops the clocks of replies that completed meanwhile. |
| Make a waiting read with `SESSION` a barrier | Safe, but forwarded reads of one connection would no longer overlap. |
| **Keep the tokens of outstanding reads apart** | Chosen. |

## Fix
Replies, forwarding and update groups still share the connection's token. From its first `SESSION` on, that object repeats each merge in a second token, which has no imports (`ImportedTokens`). An import joins the second token when its read answers any key, or at once for another command: a write may apply after `UNKNOWN`.
After a failed read or a refused command, the connection's token is rebuilt from the second one and the imports that are still outstanding. With over 64 of those, it waits for more failures, so that a pipeline takes linear time.
A forwarded `CMGET` echoes the token even if every key failed, so that reply's token is no longer merged.

Reads that arrive while the failing one is outstanding still fail, as the first option shows they must.

## Tests
`FallbackTest` covers a voter, a read replica, a forwarded read, `CMGET` and an invalid option. It also checks that the tokens of a waiting and of a successful read stay.
