/**
 * The real Java client on simulated machines, the applications that use it, and the checks of its
 * promises.
 */
package dev.currant.simulation.javaclient;
