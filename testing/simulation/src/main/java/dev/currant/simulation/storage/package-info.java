/** The simulated disk, log and row store, and the keys and values that they hold. */
package dev.currant.simulation.storage;
