# Bug 1250: a session exports a token that does not cover a shared remote row

Fixed. A model found it by [reading the code](independent-checks.md). No release has it, since `FALLBACK` is new in 0.3.0.

## Symptom
The client's region answers by fallback, and has version 1 of a key. One session reads version 5 in another region. A second session imports a token with that region's clock 9, and reads version 9 there.
A third session's `FALLBACK` read then got version 9 from `RemoteAnswers`, and exported a token with clock 5. With that token, its next request could read version 5 at another client.

## Cause
A session that gets a shared row exports the tracker's current token. That token takes only the clocks above the reading session's own token, because an imported token may be forged. So it did not cover the second reply.
The near cache refuses the rows of such a reply, but `RemoteAnswers` kept them.

## Fix
`Request` applies one result of `VersionTracker.recordToken` to both. The third session now gets version 5, which its token covers.
If the client has recorded the newer version, a fallback read of that key is sent again with the current token, as for any row that `RemoteAnswers` lacks. That cost was not measured.

## Tests
`RemoteAnswersTest` uses scripted nodes. Without the fix, its test of the imported token fails with version 9. With `RemoteAnswers` switched off, both of its tests fail; no test did before.
