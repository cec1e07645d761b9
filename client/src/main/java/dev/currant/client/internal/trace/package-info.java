/** The times of sampled reads, for the benchmark. See journal/read-stages.md. */
package dev.currant.client.internal.trace;
