/** The iterations of an I/O thread, with their pacing and admission limits. */
package dev.currant.client.internal.loop;
