/** Injects a scenario's faults into a local cluster. */
package dev.currant.bench.fault;
