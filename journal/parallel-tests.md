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
