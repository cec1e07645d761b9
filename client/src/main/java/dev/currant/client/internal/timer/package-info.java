/** Timers, and a thread that runs tasks and timers. */
package dev.currant.client.internal.timer;
