# Bug 1030: `currant_expiry_lag_seconds` was a million times too high

`FieldMetric` divides a field by its `unitsPerBaseUnit`. The entry for `expiry_lag_ms` had 0.001 instead of 1,000, so a lag of 20 ms showed as 20,000 s.
It was found by reading the table for the dashboard, before any release had the metric. `FieldMetricTest` now checks the factor of every field in milliseconds.
