/**
 * Synthetic catalog traffic over days of virtual time, against which stated confidences are judged.
 * It shares no code or parameter with the estimator. See journal/isolated-region-traffic.md.
 */
package dev.currant.microbenchmark.traffic;
