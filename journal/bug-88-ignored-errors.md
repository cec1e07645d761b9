# Bug 88: errors that failed no test

A model's review of the tests found both.

- **`TestCluster.requestUntilAnswered`** retried any error for two minutes, and several callers ignored its result. Its successor `requireReply` sends a request once, and any error fails the test.
- **`bench`** ignored failures before the measurement, including those during `ramp_s`. `error_percent` now applies to the warm-up as well, separately, so that a long measurement cannot dilute it. Latency limits still do not.
  The result file has these rows with `window_index` -2. Runs like those of bugs 72 and 73 now count their early failures. Test: `LimitCheckerTest.warmUpCountsForErrorsButNotForLatency`.
