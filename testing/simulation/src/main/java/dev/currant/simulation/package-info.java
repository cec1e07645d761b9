/** The seeded fault simulation of the core. */
package dev.currant.simulation;
