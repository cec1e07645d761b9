/** The hybrid clock, peer clock offsets and timers. */
package dev.currant.core.time;
