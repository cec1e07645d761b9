/** Spawning, identifying and signalling JVM processes, and the options that they run with. */
package dev.currant.cluster.process;
