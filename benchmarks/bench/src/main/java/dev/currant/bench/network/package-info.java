/** Measures the network between machines without the store. */
package dev.currant.bench.network;
