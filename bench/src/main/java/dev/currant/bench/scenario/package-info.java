/** Scenario files: their model and their parser. docs/benchmarking.md has the format. */
package dev.currant.bench.scenario;
