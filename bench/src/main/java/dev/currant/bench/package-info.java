/** Runs a scenario against real nodes and checks the outcome. See docs/benchmarking.md. */
package dev.currant.bench;
