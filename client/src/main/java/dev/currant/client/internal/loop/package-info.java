/** The I/O thread, with its timers and admission limits. */
package dev.currant.client.internal.loop;
