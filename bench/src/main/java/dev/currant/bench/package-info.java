/** Scenarios, the load generator, the history checker and the demo. */
package dev.currant.bench;
