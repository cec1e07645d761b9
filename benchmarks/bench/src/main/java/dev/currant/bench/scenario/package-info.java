/** Scenario files: their model and their parser. docs/contributing/scenarios.md has the format. */
package dev.currant.bench.scenario;
