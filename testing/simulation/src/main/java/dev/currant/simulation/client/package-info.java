/** Simulated clients and their traffic. */
package dev.currant.simulation.client;
