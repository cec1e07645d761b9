/** Sends a scenario's requests through the Java client and records them. */
package dev.currant.bench.load;
