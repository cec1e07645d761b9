# Reused batch keys put rows under other keys in the near cache

## How it showed
Found by the model tester of the Java client. After `getBatchAsync(keys).orTimeout(...)`, the caller refilled `keys`. The near cache then returned other keys' values at confidence 1.

## Cause
The I/O thread checked that the future was incomplete, and then read the caller's arrays. Any thread can complete a future between the two.

## Fix
A call copies each key that goes to a node before it returns, for single reads too. A second check after the read was rejected on paper: every use of a key would need one.

## Test
`CancellationTest.callsDoNotReadTheCallersArraysAfterTheyReturn` fails at 9bc03b84. The tester's script passes.

## Cost
Reasoned: one copy per requested key. A cache hit copies no key.
