/** The real request path of each node, on simulated event loops, sockets and storage. */
package dev.currant.simulation.server;
