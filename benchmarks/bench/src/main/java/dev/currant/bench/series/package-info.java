/** A run's measurements over time. Times are seconds after the warm-up. */
package dev.currant.bench.series;
