/** A local cluster of node processes, and the link emulator. */
package dev.currant.cluster;
