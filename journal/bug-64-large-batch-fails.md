# A batch failed above 32 MiB in one shard

## How it showed
Found by the model tester of the Java client. `getBatch` of 40 values of 1 MiB got `ERR`, under the documented 256 MiB.

## Cause
The client sent one `CMGET` per shard, and a node limits a reply to 32 MiB.

## Fix
After that error, for the command or an item, the client requests a tenth of the keys at a time, within the same deadline, and splits again if needed. Always sending 31 keys, which fit for certain, would slow every batch of small values.

## Test
`LargeBatchTest` fails at 9bc03b84. The tester's script passes.

## Cost
Reasoned: such a batch reads up to 32 MiB twice per split, and takes about ten round trips.

**Slow case.** The model tester of the fix read 34 values of 1 MiB and then 3,300 small ones by quorum. All were right, but took 9.7 s of a 10 s deadline: a split also repeated answered keys, and its size never grew again.
A split now leaves those keys out, and a reply under 1 MiB multiplies the size by ten. `LargeBatchTest.requestsGrowAgainAfterTheLargeValues` counts the requests.
