/**
 * Runs a scenario against real nodes and checks the outcome. See docs/contributing/benchmarking.md.
 */
package dev.currant.bench;
