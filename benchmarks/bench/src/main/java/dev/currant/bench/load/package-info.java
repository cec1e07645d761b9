/** Sends a scenario's requests through the Java client or a stock client, and records them. */
package dev.currant.bench.load;
