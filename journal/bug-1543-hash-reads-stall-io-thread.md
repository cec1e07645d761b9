# Bug 1543: a pipeline of `HGET` stalls the node's other clients

Two model testers found it, one of limits and one of storage.

## Symptom
5,000 pipelined `HGET`s of a hash with 60,000 fields delayed the other clients of their I/O thread by 7 s.

## Cause
`WorkQuantum` ended a connection's turn by the bytes of its replies. `HGET` copies and scans the whole row, but replies with a few bytes.

## Fix
- The quantum counts every hash that a reply reads, and every row that was copied for a `WRONGTYPE`.
- The search compares only every sixteenth name until it has passed the field.
- `GET` and `MGET` no longer copy a cached hash, which they never show. By reading, one `MGET` could copy 10,000 of them without any limit.

## Figures
An `HGET` of the last of 100,000 fields takes 0.6 to 0.7 ms instead of 2.2 to 2.7 (three alternating runs).
With 10 fields, one I/O thread served 690,000 to 1,120,000 a second, and 770,000 to 1,090,000 with 0.3.0. That machine was too busy to show a difference.

A read still costs time in proportion to its hash. An index in the row would avoid that, but changes the stored format.

## Tests
`LargeValueTest.pipelinesThatReadLargeRowsTakeTurns` and `multiGetCopiesNoHash`.
