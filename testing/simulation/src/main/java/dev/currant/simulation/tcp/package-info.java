/** TCP connections over the simulated links, with windows, retransmissions and resets. */
package dev.currant.simulation.tcp;
