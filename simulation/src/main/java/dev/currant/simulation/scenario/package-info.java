/** What one run consists of, and how a seed draws it. */
package dev.currant.simulation.scenario;
