/** The checks of a run, beyond those of the history checker. */
package dev.currant.simulation.check;
