/** Runs the replica: its thread, its datagram socket, its storage and their restarts. */
package dev.currant.server.replica;
