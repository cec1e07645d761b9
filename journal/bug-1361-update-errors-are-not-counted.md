# Bug 1361: the error metric omits the errors of an update's evaluation

Open. It gives no wrong answer to a client. A model found it by comparing the dashboard with a known load: at five `CONFLICT` replies a second, the panel "Errors" showed none.

## Symptom
`currant_request_errors_total` counts "requests with an error for at least one key", and has a series for `CONFLICT`. In `update_errors_are_not_counted.py`, 20 updates get `CONFLICT`, and that series stays at 0. In its control, 20 writes get `ERR`, and the sampled count is 22.

## Cause
`KeyRequest.recordSample` looks only at `Outcome.isFailure`. An evaluated update has a successful outcome, and its error is in the `UpdateReply`.
From the code, `WRONGTYPE` and an update's `ERR` are omitted too, and so is a read's `WRONGTYPE`. The alert `CurrantRequestsFailing` uses none of these codes.
