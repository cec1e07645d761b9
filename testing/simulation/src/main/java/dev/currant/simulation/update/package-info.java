/** Atomic updates through the real servers and the real Java client. */
package dev.currant.simulation.update;
