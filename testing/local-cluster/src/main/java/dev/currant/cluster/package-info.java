/**
 * A cluster of node processes on loopback behind the link emulator. {@link
 * dev.currant.cluster.LocalCluster} is the entry point.
 */
package dev.currant.cluster;
