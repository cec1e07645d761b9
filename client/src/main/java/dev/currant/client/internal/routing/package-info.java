/** The choice of a replica for each request: failover, hedging and the order of writes. */
package dev.currant.client.internal.routing;
