/** The load generator of the fault simulation and of the traffic scenarios. */
package dev.currant.simulation.load;
