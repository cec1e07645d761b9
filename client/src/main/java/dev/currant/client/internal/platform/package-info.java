/** The interfaces through which the client gets its time, threads, sockets and randomness. */
package dev.currant.client.internal.platform;
