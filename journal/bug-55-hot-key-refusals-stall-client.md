# Refused writes of one key stalled the client

## How it showed
Found by the model tester of the Java client. With 5,000 writes/s of one key while the region was cut off, other calls took 3 to 22 s with a deadline of 1 s.

## Cause
For each refused write, `WriteOrder` scanned all later writes of the key for one with an attempt. Each new write could likewise scan all expired attempts.

## Fix
The writes with an attempt have their own sorted map, and an expired attempt leaves the search once the fence covers it. Both take amortized logarithmic time.

## Test
`HotKeyRefusalTest` compares the I/O thread's CPU time for one key and for distinct keys. The tester's script passes. With the old scan, the test measures 56 s against 0.5 s.

## Cost
Reasoned: one more tree entry per write.
