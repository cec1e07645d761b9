/** Asks nodes for their state, on this machine or on other hosts. */
package dev.currant.cluster.status;
