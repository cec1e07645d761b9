/** Collects completed requests, off the clients' threads, into statistics and the history check. */
package dev.currant.bench.measure;
