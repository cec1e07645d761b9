/**
 * Judges the confidences that the estimator states behind long gaps, on synthetic traffic and
 * virtual time. See docs/contributing/estimator.md.
 */
package dev.currant.microbenchmark.calibration;
