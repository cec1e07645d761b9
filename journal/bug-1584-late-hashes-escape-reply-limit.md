# Bug 1584: a forwarded `CMGET` of hashes escapes the reply limit

A model tester of storage found it.

## Symptom
A node of another shard sent a reply of 57 MB for 30 hashes, where their own node gave `ERR` for the limit of 32 MiB.

## Cause
A read that waits or is forwarded is charged with the stored size of each value. The fields of a hash are several times as large in RESP.

## Fix
`ReadRequest` also checks the encoded size after each item, as the immediate path does. That costs one comparison for each late item.

## Test
`LargeValueTest.replyLimitAppliesToTheEncodedFieldsOfHashes`.
