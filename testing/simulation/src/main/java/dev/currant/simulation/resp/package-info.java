/** Clients that speak RESP to the simulated servers, and the checks of what they receive. */
package dev.currant.simulation.resp;
