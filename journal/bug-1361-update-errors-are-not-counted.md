# Bug 1361: the error metric omits the errors of an update's evaluation

A model found it by comparing the dashboard with a known load: at five `CONFLICT` replies a second, the panel "Errors" showed none.

## Symptom
`currant_request_errors_total` counts "requests with an error for at least one key", and has a series for `CONFLICT`. After 20 updates had got `CONFLICT`, that series was still 0.

## Cause
`KeyRequest.recordSample` looked only at `Outcome.isFailure`. An evaluated update has a successful outcome, and its error is in the `UpdateReply`.
From the code, `WRONGTYPE` and an update's `ERR` were omitted too, and so was a read's `WRONGTYPE`. The alert `CurrantRequestsFailing` uses none of these codes.

## Fix
A sampled request counts the error of its reply: a waiting one from its outcome, and an immediate one from the encoded bytes. Only the client's node counts a forwarded update's. Requests that are not sampled cost no more.

## Test
`ErrorMetricTest`.
