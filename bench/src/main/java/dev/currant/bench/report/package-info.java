/** Judges a run's measurements against its limits, and prints them. */
package dev.currant.bench.report;
