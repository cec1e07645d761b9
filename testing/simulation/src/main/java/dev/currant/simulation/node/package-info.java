/** Machines and processes that run the real replica, and the faults that hit them. */
package dev.currant.simulation.node;
