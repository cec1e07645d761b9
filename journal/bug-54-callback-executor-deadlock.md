# Blocking calls on the callback executor hung the client

## How it showed
Found by the model tester of the Java client. Twenty dependent actions made blocking calls on a pool of eight threads. No future completed again, not even after `close()`.

## Cause
Every completion was a task of that executor, behind the actions that waited for it. So were the client's own steps: bulk completions, and the counts that order writes across a move.

## Fix
Those steps run on the I/O thread. A thread in `join` or `get` of a call's future completes it itself; if the future has dependent actions, it first leaves them to the executor for 50 ms. An untimed wait on an I/O thread throws.

A wait for a *derived* future still needs a free thread, since its action must run on the executor. Running overdue actions on other threads was rejected: it breaks programs that rely on a single-threaded executor.
Nor can the client see such a wait: the JDK creates the futures of `allOf` and `anyOf`, so an executor that waits for one looks like one that is merely busy. Any code that joins its own executor's later tasks hangs in this way.

## Test
`CallbackExecutorTest` fails at 9bc03b84. The tester's script passes. `knownIssueWaitForDerivedFutureOnTheOnlyThreadNeverEnds` is the expected failure of the remainder.

## Cost
Reasoned: two more futures per call with an executor.
