/** Discrete-event time, threads, clocks and the trace. */
package dev.currant.simulation.runtime;
