/** Runs the real importer and its file readers against the simulated servers, and checks them. */
package dev.currant.simulation.importer;
