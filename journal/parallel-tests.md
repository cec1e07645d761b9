# Running the tests side by side

**Problem.** `.ci/run` took 24 minutes on 32 cores. Maven starts a module only after the tests of its dependencies, so the simulation's 10 minutes and the command line's 9 ran one after the other.

| Option | Verdict |
| --- | --- |
| More forks within the reactor | By estimate, the chain from `core` to `cli` still takes about 10 minutes. |
| One module that scans every test jar | The tests rely on their module's working directory and class path. Not tried. |
| Build everything, and then one Maven process per module | **Chosen**: `testing/run-tests`. It took 11 minutes beside other work. |

## What went wrong

- The second phase first ran `compile`, so `fuzz` and `stress` could not resolve the test classes of `core`. It now runs a skipped `test-compile`.
- Three cases of the server's `OverloadTest` failed in both of the first runs, at load averages of about 45 and 180, with the refusals that follow a stall ([82](bug-82-unsteady-tests.md)).
  The first guess was a garbage collection in the shared test JVM. A quieter run passed, and its longest pause was 21 ms, so that is not confirmed.
  Those cases saturate their node, and now run after all others. That avoids the stall and does not explain it.

## What paused the nodes

At 94ced6fb, `.ci/run` failed on 32 cores in two or three tests of the server, a different set each time, with "the node was paused" or a missed deadline. `vmstat` showed 80 to 160 runnable threads for most of the run, and under 10% idle time.
The suite needs about 180 core-minutes, and started five modules, with up to five JVMs and three clusters each, on the same cores.

`PipelineEdgeTest`, `UpdateCommandsTest` and `CommandsTest` ran on three cores, once per row. The wait is the longest that one node thread spent in the run queue between two samples of `/proc/PID/task/TID/schedstat`, 0.3 s apart.

| collector | busy loops on those cores | longest safepoint | longest wait | result |
| --- | --- | --- | --- | --- |
| G1 | 0 | 46 ms | 163 ms | passed |
| G1 | 9 | 144 ms | 439 ms | failed as in CI |
| G1, 23 threads as on 32 cores | 9 | 109 ms | 367 ms | passed |
| ZGC | 0 | 8 ms | 147 ms | passed |
| ZGC | 9 | 60 ms | 343 ms | failed |

So the cause is the wait for a core, and a better collector alone does not help. The refusals are the documented answer to such a pause.
G1 did add to it: a thread that misses its tick of 50 ms by another 50 ms already counts as paused, and G1 alone came close to that on quiet cores.

**Change.** `testing/run-tests` gives the modules that run at once disjoint cores, and starts the end-to-end tests only after the other tests with real nodes. The server's test JVM has ZGC, as a node does. No test was changed, and none is repeated.

In the first whole run with that change, `vmstat` showed 10 to 35 runnable threads while the server's tests ran, and none of them failed. The run took 16 minutes, of which two were spent waiting for one group, so the groups were rebalanced.
