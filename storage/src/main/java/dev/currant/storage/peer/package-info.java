/** Bulk catch-up and drift repair between replicas, over TCP. */
package dev.currant.storage.peer;
