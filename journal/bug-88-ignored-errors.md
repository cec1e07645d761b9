# Bug 88: errors that failed no test

A model's review of the tests found both.

- **`TestCluster.requestUntilAnswered`** retried any error for two minutes, and several callers ignored its result. It now retries only a missed deadline, or a refusal for a pause or a slow flush, for at most 20 s. Any other error fails the test at once.
- **`bench`** ignored failures before the measurement, including those during `ramp_s`. `error_percent` now applies to the warm-up as well, separately, so that a long measurement cannot dilute it. Latency limits still do not.
  The result file has these rows with `window_index` -2. Runs like those of bugs 72 and 73 now count their early failures. Test: `LimitCheckerTest.warmUpCountsForErrorsButNotForLatency`.
